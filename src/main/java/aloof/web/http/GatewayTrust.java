package aloof.web.http;

import aloof.rpc.Subject;
import aloof.rpc.Trust;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * The HTTPS servers to which a command may send a bank's token: those that its folder's authorities
 * vouch for and the bank has not revoked, and those with a certificate that Java trusts.
 */
final class GatewayTrust extends PKIXCertPathChecker {
  private final Trust trust;
  private final String bank;

  GatewayTrust(Trust trust, String bank) {
    this.trust = trust;
    this.bank = bank;
  }

  SSLContext context() {
    try {
      TrustManagerFactory managers = TrustManagerFactory.getInstance("PKIX");
      managers.init((KeyStore) null);
      var ofJava = (X509TrustManager) managers.getTrustManagers()[0];
      Set<TrustAnchor> anchors =
          Stream.concat(trust.authorities().stream(), Stream.of(ofJava.getAcceptedIssuers()))
              .map(authority -> new TrustAnchor(authority, null))
              .collect(Collectors.toSet());
      var rules = new PKIXBuilderParameters(anchors, null);
      rules.setRevocationEnabled(false);
      rules.addCertPathChecker(this);
      managers.init(new CertPathTrustManagerParameters(rules));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void check(Certificate presented, Collection<String> unresolved)
      throws CertPathValidatorException {
    var certificate = (X509Certificate) presented;
    if (certificate.getBasicConstraints() < 0
        && Subject.isOurs(certificate)
        && trust.revokes(bank, certificate)) {
      throw new CertPathValidatorException(
          "The certificate of " + Subject.of(certificate).name() + " is revoked");
    }
  }

  @Override
  public void init(boolean forward) {}

  @Override
  public boolean isForwardCheckingSupported() {
    return false;
  }

  @Override
  public Set<String> getSupportedExtensions() {
    return Set.of();
  }
}
