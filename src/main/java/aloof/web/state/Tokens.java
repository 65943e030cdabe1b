package aloof.web.state;

import aloof.model.TimeWindows;
import aloof.proto.HttpsConfig;
import aloof.proto.StoredToken;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Makes and hashes the secrets that people log in with. */
public final class Tokens {
  private static final Pattern SHAPE = Pattern.compile("aloof_[A-Za-z0-9_-]{43}");
  private static final int FIRST_DAYS = 30;

  private Tokens() {}

  public static String generate() {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    return spelled(secret);
  }

  /**
   * The same for the same request, and known only to whoever has both it and the issuer's secret.
   */
  public static String derive(String issuersToken, String request) {
    return spelled(
        Hashing.hmacSha256(issuersToken.getBytes(StandardCharsets.UTF_8))
            .hashString(request, StandardCharsets.UTF_8)
            .asBytes());
  }

  private static String spelled(byte[] secret) {
    return "aloof_" + BaseEncoding.base64Url().omitPadding().encode(secret);
  }

  /** SHA-256 in hex. 256 random bits can't be guessed, so they need no salt and no slow hash. */
  public static String hash(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
  }

  /** When a first token that is made now expires. It is only for issuing people's own. */
  public static String firstExpiry() {
    return LocalDate.now(ZoneOffset.UTC).plusDays(FIRST_DAYS).toString();
  }

  /** The token that a config names. Only one that never expires, as in a trial, has every role. */
  static StoredToken first(HttpsConfig config) {
    var token = StoredToken.newBuilder().setHash(config.getFirstTokenSha256()).setName("admin");
    if (config.getFirstTokenExpires().isEmpty()) {
      Arrays.stream(StaffRole.values()).forEach(role -> token.addRoles(role.toString()));
      return token.build();
    }
    // 0 would mean never.
    long expires = Math.max(1, TimeWindows.parse(config.getFirstTokenExpires()).toEpochMilli());
    return token.addRoles(StaffRole.OPERATOR.toString()).setExpiresMillis(expires).build();
  }

  public static StoredToken.Builder stored(
      String secret, String name, List<StaffRole> roles, Instant now) {
    return StoredToken.newBuilder()
        .setHash(hash(secret))
        .setName(name)
        .addAllRoles(roles.stream().distinct().sorted().map(StaffRole::toString).toList())
        .setCreatedMillis(now.toEpochMilli());
  }

  public static boolean wellFormed(String token) {
    return SHAPE.matcher(token).matches();
  }
}
