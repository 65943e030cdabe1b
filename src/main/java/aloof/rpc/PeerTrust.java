package aloof.rpc;

import aloof.model.Refusal;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Decides each handshake by the {@link Credentials} as they are then. Host names play no part. */
final class PeerTrust extends X509ExtendedTrustManager {
  private final Credentials credentials;
  private final Predicate<Caller> admitted;

  PeerTrust(Credentials credentials, Predicate<Caller> admitted) {
    this.credentials = credentials;
    this.admitted = admitted;
  }

  private void check(X509Certificate[] presented) throws CertificateException {
    List<X509Certificate> chain = List.of(presented);
    try {
      Caller peer = Subject.of(chain.getFirst()).caller();
      if (!admitted.test(peer)) {
        throw new CertificateException(peer.name() + " is not admitted here.");
      }
      credentials.see(peer, chain);
      // A failed handshake can't say why. A command of this site is told at each call instead.
      if (!peer.role().serves() && credentials.trust().everVouchedFor(chain)) {
        return;
      }
      Optional<String> refusal = credentials.refusal(chain);
      if (refusal.isPresent()) {
        throw new CertificateException(refusal.get());
      }
    } catch (Refusal e) {
      throw new CertificateException(e.getMessage());
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket)
      throws CertificateException {
    check(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine)
      throws CertificateException {
    check(chain);
  }

  /** None are announced, which spares every handshake the names of all members. */
  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
