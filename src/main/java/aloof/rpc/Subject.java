package aloof.rpc;

import aloof.model.Refusal;
import java.security.cert.X509Certificate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;

/**
 * How a certificate's subject names its holder: {@code CN=name,OU=role,O=bank}, without the bank
 * for the consortium's own. An authority has the name {@code aloof} and the role AUTHORITY, and a
 * web server the role HTTPS. Neither is a {@link Role}, so neither can make or take calls.
 */
public record Subject(String name, String role, String bank) {
  static final String AUTHORITY = "AUTHORITY";
  public static final String HTTPS = "HTTPS";

  private static final String NAME = "[A-Za-z0-9][A-Za-z0-9._-]{0,62}";

  /** Of a key that a site's folder makes for one command. See {@link Caller}. */
  private static final String PASSING_NAME = "aloof:[a-z]+";

  private static final Pattern FORM =
      Pattern.compile("CN=(%s|%s),OU=([A-Z]+)(?:,O=(%s))?".formatted(NAME, PASSING_NAME, NAME));

  /** Refuses a name for a bank or a member that would be unsafe in a subject or a file name. */
  public static String checkName(String name) {
    if (!name.matches(NAME)) {
      throw new Refusal(
          "The name '" + name + "' must be 1 to 63 letters, digits, dots, dashes or underscores.");
    }
    return name;
  }

  static Subject of(Caller caller) {
    return new Subject(caller.name(), caller.role().name(), caller.bank());
  }

  public static boolean isOurs(X509Certificate certificate) {
    return FORM.matcher(certificate.getSubjectX500Principal().getName()).matches();
  }

  public static Subject of(X509Certificate certificate) {
    String text = certificate.getSubjectX500Principal().getName();
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw new Refusal("The certificate of '" + text + "' was not issued by aloof.");
    }
    return new Subject(
        parts.group(1), parts.group(2), parts.group(3) == null ? "" : parts.group(3));
  }

  X500Principal principal() {
    return new X500Principal(
        "CN="
            + (name.matches(PASSING_NAME) ? name : checkName(name))
            + ",OU="
            + role
            + (bank.isEmpty() ? "" : ",O=" + checkName(bank)));
  }

  /** Whom this names. A bank can't name a coordinator, nor the consortium a bank's node. */
  public Caller caller() {
    for (Role known : Role.values()) {
      boolean ofConsortium = known == Role.COORDINATOR || known == Role.OPERATOR;
      if (known.name().equals(role) && (known == Role.BACKUP || ofConsortium == bank.isEmpty())) {
        return new Caller(known, bank, name);
      }
    }
    throw new Refusal("The certificate of '" + name + "' has no role that its issuer may grant.");
  }
}
