package aloof.web;

import aloof.proto.OidcConfig;
import com.google.common.base.CharMatcher;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Who the provider says somebody is, and the roles that the bank gives that person's groups. */
record Person(String subject, String name, List<StaffRole> roles) {
  static String groupsClaim(OidcConfig config) {
    return config.getGroupsClaim().isEmpty() ? "groups" : config.getGroupsClaim();
  }

  static Person of(ClaimsSet claims, OidcConfig config) {
    String subject = claims.getStringClaim("sub");
    // Providers differ in whether one group is a list.
    Object claim = claims.getClaim(groupsClaim(config));
    List<?> groups = claim instanceof List<?> list ? list : Stream.ofNullable(claim).toList();
    String login =
        Stream.of("preferred_username", "email")
            .map(claims::getStringClaim)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(subject);
    // Verdicts go by this name, and two colleagues may have the same one.
    String full = claims.getStringClaim("name");
    String name = full == null ? login : full + " (" + login + ")";
    return new Person(
        subject,
        CharMatcher.javaIsoControl().removeFrom(name),
        Arrays.stream(StaffRole.values())
            .filter(role -> !Collections.disjoint(groups, groupsOf(role, config)))
            .toList());
  }

  private static List<String> groupsOf(StaffRole role, OidcConfig config) {
    return switch (role) {
      case ANALYST -> config.getAnalystsList();
      case LOADER -> config.getLoadersList();
      case OPERATOR -> config.getOperatorsList();
      case AUDITOR -> config.getAuditorsList();
    };
  }
}
