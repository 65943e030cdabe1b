package aloof.web;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A token without its secret. The token named in the config file has no creation time. */
record Account(
    @JsonPropertyDescription("Names the token without revealing it.") String id,
    String name,
    List<StaffRole> roles,
    @Nullable String createdBy,
    @Nullable Instant createdAt,
    @Nullable Instant expiresAt,
    @Nullable String revokedBy,
    @Nullable Instant revokedAt) {

  boolean validAt(Instant now) {
    return revokedAt == null && (expiresAt == null || now.isBefore(expiresAt));
  }
}
