package aloof.rpc;

import aloof.model.Refusal;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Believes a certificate only if the authority of the bank that it names signed it. There is no
 * common root, so no member, and not the consortium, can pass for another. Host names play no part.
 */
final class PeerTrust extends X509ExtendedTrustManager {
  private final List<X509Certificate> authorities;
  private final Predicate<Caller> admitted;

  PeerTrust(List<X509Certificate> authorities, Predicate<Caller> admitted) {
    this.authorities = authorities;
    this.admitted = admitted;
  }

  void check(X509Certificate certificate) throws CertificateException {
    try {
      Caller peer = Subject.of(certificate).caller();
      if (!admitted.test(peer)) {
        throw new CertificateException(peer.name() + " is not admitted here");
      }
      Set<TrustAnchor> anchors =
          authorities.stream()
              .filter(authority -> Subject.of(authority).bank().equals(peer.bank()))
              .map(authority -> new TrustAnchor(authority, null))
              .collect(Collectors.toSet());
      if (anchors.isEmpty()) {
        throw new CertificateException("the authority of " + peer.name() + " is not trusted");
      }
      PKIXParameters rules = new PKIXParameters(anchors);
      rules.setRevocationEnabled(false);
      CertPathValidator.getInstance("PKIX")
          .validate(
              CertificateFactory.getInstance("X.509").generateCertPath(List.of(certificate)),
              rules);
    } catch (GeneralSecurityException | Refusal e) {
      throw new CertificateException("certificate refused: " + e.getMessage());
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(chain[0]);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(chain[0]);
  }

  /** None are announced, which spares every handshake the names of all members. */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
