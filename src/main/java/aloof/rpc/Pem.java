package aloof.rpc;

import aloof.model.Refusal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Certificates and PKCS#8 keys as PEM text. */
public final class Pem {
  private static final Pattern KEY = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)");

  private Pem() {}

  public static List<X509Certificate> readCertificates(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      List<X509Certificate> all = certificates(in);
      if (all.isEmpty()) {
        throw new Refusal(file + " holds no certificate.");
      }
      return all;
    } catch (IOException | GeneralSecurityException e) {
      throw new Refusal("Can't read a PEM certificate from " + file + ".");
    }
  }

  /** Reads what {@link #of(Collection)} wrote. */
  public static List<X509Certificate> parseCertificates(String text) {
    try {
      return certificates(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
    } catch (CertificateException e) {
      throw new Refusal("The text holds no PEM certificate.");
    }
  }

  private static List<X509Certificate> certificates(InputStream in) throws CertificateException {
    return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
        .map(X509Certificate.class::cast)
        .toList();
  }

  public static PrivateKey readKey(Path file) {
    try {
      Matcher block = KEY.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
      var key =
          new PKCS8EncodedKeySpec(
              Base64.getMimeDecoder().decode(block.find() ? block.group(1) : ""));
      try {
        return KeyFactory.getInstance("EC").generatePrivate(key);
      } catch (InvalidKeySpecException _) {
        return KeyFactory.getInstance("RSA").generatePrivate(key);
      }
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      throw new Refusal("Can't read a PKCS#8 private key from " + file + ".");
    }
  }

  public static String of(X509Certificate certificate) {
    try {
      return block("CERTIFICATE", certificate.getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException(e);
    }
  }

  public static String of(Collection<X509Certificate> certificates) {
    return certificates.stream().map(Pem::of).collect(Collectors.joining());
  }

  public static String of(PrivateKey key) {
    return block("PRIVATE KEY", key.getEncoded());
  }

  private static String block(String label, byte[] content) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label);
  }
}
