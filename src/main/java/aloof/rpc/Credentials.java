package aloof.rpc;

import aloof.model.Refusal;
import io.grpc.util.AdvancedTlsX509KeyManager;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Predicate;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;

/** One holder's private key and certificate, and the authorities that it trusts. */
public final class Credentials {
  private final PrivateKey privateKey;
  private final X509Certificate certificate;
  private final List<X509Certificate> authorities;
  private final Caller self;

  Credentials(
      PrivateKey privateKey, X509Certificate certificate, List<X509Certificate> authorities) {
    this.privateKey = privateKey;
    this.certificate = certificate;
    this.authorities = List.copyOf(authorities);
    this.self = Subject.of(certificate).caller();
  }

  /** Reads PEM files, and refuses a certificate that the holder's own peers would refuse. */
  public static Credentials load(Path certificate, Path key, Path authorities) {
    Credentials loaded =
        new Credentials(
            Pem.readKey(key),
            Pem.readCertificates(certificate).getFirst(),
            Pem.readCertificates(authorities));
    try {
      new PeerTrust(loaded.authorities, _ -> true).check(loaded.certificate);
    } catch (CertificateException e) {
      throw new Refusal(certificate + " can't be used: " + e.getMessage() + ".");
    }
    if (!loaded.keyFitsCertificate()) {
      throw new Refusal(key + " is not the key of " + certificate + ".");
    }
    return loaded;
  }

  /** TLS would only show a mismatch as every peer being unreachable. */
  private boolean keyFitsCertificate() {
    try {
      Signature proof = Signature.getInstance(Authority.SIGNATURE);
      proof.initSign(privateKey);
      byte[] signature = proof.sign();
      proof.initVerify(certificate.getPublicKey());
      return proof.verify(signature);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** Who the peer of a finished handshake is. */
  public static Caller callerOf(SSLSession session) {
    try {
      return Subject.of((X509Certificate) session.getPeerCertificates()[0]).caller();
    } catch (SSLPeerUnverifiedException e) {
      throw new IllegalStateException(e);
    }
  }

  public Caller self() {
    return self;
  }

  public PrivateKey privateKey() {
    return privateKey;
  }

  public X509Certificate certificate() {
    return certificate;
  }

  public X509ExtendedKeyManager keyManager() {
    AdvancedTlsX509KeyManager manager = new AdvancedTlsX509KeyManager();
    manager.updateIdentityCredentials(new X509Certificate[] {certificate}, privateKey);
    return manager;
  }

  /** Ends the handshake, in either direction, with every peer but the admitted. */
  public X509ExtendedTrustManager trustManager(Predicate<Caller> admitted) {
    return new PeerTrust(authorities, admitted);
  }
}
