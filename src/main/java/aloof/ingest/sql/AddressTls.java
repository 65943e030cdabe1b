package aloof.ingest.sql;

import aloof.ingest.sql.Database.Tls;
import aloof.model.Refusal;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a JDBC address says about TLS, in any driver's spelling. Each driver silently ignores the
 * others' spellings, so the included ones are given the meaning instead of the words.
 */
final class AddressTls {
  private static final Pattern SETTING =
      Pattern.compile(
          "(?i)(?<=[?&;])\\s*((?:use|require|enable)?[-_]?(?:ssl|tls)|(?:ssl|tls)[-_]?mode|encrypt"
              + "|(?:trust|verify)ServerCertificate|disableSslHostnameVerification)"
              + "\\s*(?:=([^&;]*))?(?:[&;]|$)");

  // Settings that the included drivers put above the loader's own.
  private static final String HOSTS_MODE = "(?<=\\()\\s*ssl[-_]?mode";
  private static final String OWN_CHECK =
      "sslhostnameverifier|tlsSocketType|sslfactory"
          + "(?!=org\\.postgresql\\.ssl\\.(DefaultJavaSSL|LibPQ)Factory(&|$))";
  private static final String OWN_AUTHORITIES =
      "sslfactory|sslrootcert|serverSslCert|trustStore|trustCertificateKeyStoreUrl";

  private final String url;
  private final Map<String, String> settings = new HashMap<>();

  AddressTls(String url) {
    this.url = url;
    SETTING
        .matcher(url)
        .results()
        .forEach(found -> settings.put(plain(found.group(1)), plain(found.group(2))));
  }

  private static String plain(@Nullable String word) {
    return word == null ? "true" : word.toLowerCase(Locale.ROOT).replaceAll("[-_\\s]", "");
  }

  /** The address without these settings. */
  String rest() {
    return SETTING.matcher(url).replaceAll("").replaceFirst("[?&]$", "");
  }

  /** The name of a setting by which an included driver would do less than this mode asks. */
  Optional<String> overruling(Tls mode, boolean givenAuthorities) {
    String names =
        HOSTS_MODE
            + (mode == Tls.ENCRYPT ? "" : "|" + OWN_CHECK)
            + (givenAuthorities ? "|" + OWN_AUTHORITIES : "");
    return Pattern.compile("(?i)(?<=[?&;(])\\s*(" + names + ")\\s*=")
        .matcher(url)
        .results()
        .map(found -> found.group(1).strip())
        .findFirst();
  }

  /** Null if the address leaves it open. A wish for TLS is never met without it. */
  @Nullable Tls mode() {
    Tls named = null;
    boolean on = false;
    boolean off = false;
    for (var setting : settings.entrySet()) {
      if (setting.getKey().endsWith("mode")) {
        named = named(setting.getValue());
      } else if (setting.getKey().matches(".*(ssl|tls)|encrypt")) {
        on |= isOn(setting.getKey());
        off |= !isOn(setting.getKey());
      }
    }
    if (on && named == Tls.OFF) {
      throw new Refusal("The JDBC address turns TLS both on and off.");
    }
    if (named != null || !on) {
      return named == null && off ? Tls.OFF : named;
    }
    if (isOn("trustservercertificate") || isOff("verifyservercertificate")) {
      return Tls.ENCRYPT;
    }
    return isOn("disablesslhostnameverification") ? Tls.AUTHORITY : Tls.VERIFY;
  }

  private static Tls named(String mode) {
    return switch (mode) {
      case "disable", "disabled", "none", "false", "0" -> Tls.OFF;
      case "allow", "prefer", "preferred", "require", "required", "trust" -> Tls.ENCRYPT;
      case "verifyca" -> Tls.AUTHORITY;
      // Also a word that only another driver knows, or a mistyped one.
      default -> Tls.VERIFY;
    };
  }

  private boolean isOn(String name) {
    return settings.containsKey(name) && !isOff(name);
  }

  private boolean isOff(String name) {
    return Stream.of("false", "0", "no", "off").anyMatch(no -> no.equals(settings.get(name)));
  }
}
