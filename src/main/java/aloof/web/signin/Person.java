package aloof.web.signin;

import aloof.proto.OidcConfig;
import aloof.web.state.StaffRole;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterables;
import com.nimbusds.openid.connect.sdk.claims.ClaimsSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Who the provider says somebody is, and the roles that the bank gives that person's groups. */
record Person(String subject, String name, List<StaffRole> roles) {
  private static String groupsClaim(OidcConfig config) {
    return config.getGroupsClaim().isEmpty() ? "groups" : config.getGroupsClaim();
  }

  /** The claim of that name or, as in realm_access.roles, the one that a path leads to. */
  private static @Nullable Object find(Map<?, ?> claims, String path) {
    Object found = claims.get(path);
    for (int dot = path.indexOf('.'); found == null && dot > 0; dot = path.indexOf('.', dot + 1)) {
      if (claims.get(path.substring(0, dot)) instanceof Map<?, ?> inner) {
        found = find(inner, path.substring(dot + 1));
      }
    }
    return found;
  }

  private static List<?> groups(ClaimsSet claims, OidcConfig config) {
    // Providers differ in whether one group is a list.
    Object claim = find(claims.toJSONObject(), groupsClaim(config));
    return claim instanceof List<?> list ? list : Stream.ofNullable(claim).toList();
  }

  static boolean lacksAny(ClaimsSet claims, OidcConfig config) {
    return groups(claims, config).isEmpty()
        || claims.getClaim("name") == null
        || login(claims).isEmpty();
  }

  private static Optional<String> login(ClaimsSet claims) {
    return Stream.of("preferred_username", "email", "upn", "unique_name")
        .map(claims::getStringClaim)
        .filter(Objects::nonNull)
        .findFirst();
  }

  /** Why these claims give a person no role, in words that tell her administrator what to mend. */
  String withoutRole(ClaimsSet claims, OidcConfig config, String bank) {
    String claim = groupsClaim(config);
    List<?> groups = groups(claims, config);
    if (groups.isEmpty()
        && (claims.getClaim("_claim_names") != null || claims.getClaim("hasgroups") != null)) {
      return "The provider left out the groups of %s, as there are too many. Have it send only those that are assigned to this client."
          .formatted(name);
    }
    if (find(claims.toJSONObject(), claim) == null
        || !groups.stream().allMatch(String.class::isInstance)) {
      return "The provider sent no list of group names for %s in the claim '%s'. Check groups_claim and scopes in the config of %s. Its claims are: %s."
          .formatted(
              name, claim, bank, String.join(", ", new TreeSet<>(claims.toJSONObject().keySet())));
    }
    return "%s is in no group that has a role at %s. The provider names %s, and a group within a group counts only if it is named too."
        .formatted(name, bank, groups.isEmpty() ? "none" : Iterables.limit(groups, 20));
  }

  static Person of(ClaimsSet claims, OidcConfig config) {
    String subject = claims.getStringClaim("sub");
    List<?> groups = groups(claims, config);
    String login = login(claims).orElse(subject);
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
