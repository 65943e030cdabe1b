package aloof.rpc;

import aloof.model.Refusal;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;

/**
 * A private key, its certificate, and the certificates that lead from that to older authorities.
 */
public record KeyChain(PrivateKey key, List<X509Certificate> chain) {
  /** Refuses a key that isn't the certificate's, which TLS would only show as unreachable peers. */
  public static KeyChain read(Path certificate, Path key) {
    KeyChain read = new KeyChain(Pem.readKey(key), Pem.readCertificates(certificate));
    if (!read.fits()) {
      throw new Refusal(key + " is not the key of " + certificate + ".");
    }
    return read;
  }

  public X509Certificate certificate() {
    return chain.getFirst();
  }

  private boolean fits() {
    try {
      // A bank's own HTTPS certificate may be of either kind.
      Signature proof =
          Signature.getInstance(
              key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : Authority.SIGNATURE);
      proof.initSign(key);
      byte[] signature = proof.sign();
      proof.initVerify(certificate().getPublicKey());
      return proof.verify(signature);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
