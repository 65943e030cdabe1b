package aloof.rpc;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The certificate authority of one bank, or of the consortium, whose bank is the empty string. */
public final class Authority {
  static final String SIGNATURE = "SHA256withECDSA";

  private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);

  /** The longest life that all common browsers accept from a private authority. */
  private static final Duration HOLDER_LIFE = Duration.ofDays(824);

  /** Certificates are backdated by this much, for machines whose clocks are behind. */
  private static final Duration CLOCK_SLACK = Duration.ofDays(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  /** A private key and its certificate. */
  public record Issued(PrivateKey key, X509Certificate certificate) {}

  private final Issued own;

  private Authority(Issued own) {
    this.own = own;
  }

  public static Authority create(String bank) {
    KeyPair keys = newKeys();
    Subject subject = new Subject("aloof", Subject.AUTHORITY, bank);
    return new Authority(
        new Issued(keys.getPrivate(), sign(subject, keys, subject, keys.getPublic(), List.of())));
  }

  public static Authority load(Path certificate, Path key) {
    return new Authority(
        new Issued(Pem.readKey(key), Pem.readCertificates(certificate).getFirst()));
  }

  /** The bank that an authority's certificate speaks for. */
  public static String bankOf(X509Certificate authority) {
    return Subject.of(authority).bank();
  }

  public Issued own() {
    return own;
  }

  public Issued issue(Caller holder) {
    return issue(Subject.of(holder), List.of());
  }

  /** Issues a web server's certificate, which is of no use for calls between processes. */
  public Issued issueHttps(String name, List<String> hosts) {
    return issue(new Subject(name, Subject.HTTPS, bankOf(own.certificate())), hosts);
  }

  /** Issues credentials that are held in memory only. */
  public Credentials credentials(Caller holder, Authority... alsoTrusted) {
    Issued issued = issue(holder);
    return new Credentials(
        issued.key(),
        issued.certificate(),
        Stream.concat(Stream.of(this), Stream.of(alsoTrusted))
            .map(authority -> authority.own.certificate())
            .toList());
  }

  private Issued issue(Subject subject, List<String> hosts) {
    KeyPair keys = newKeys();
    KeyPair signer = new KeyPair(own.certificate().getPublicKey(), own.key());
    return new Issued(
        keys.getPrivate(),
        sign(Subject.of(own.certificate()), signer, subject, keys.getPublic(), hosts));
  }

  private static KeyPair newKeys() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static X509Certificate sign(
      Subject issuer, KeyPair signer, Subject subject, PublicKey key, List<String> hosts) {
    boolean authority = subject.equals(issuer);
    Instant start = Instant.now().minus(CLOCK_SLACK);
    try {
      var keyIds = new JcaX509ExtensionUtils();
      var builder =
          new JcaX509v3CertificateBuilder(
                  issuer.principal(),
                  new BigInteger(127, RANDOM),
                  Date.from(start),
                  Date.from(start.plus(authority ? AUTHORITY_LIFE : HOLDER_LIFE)),
                  subject.principal(),
                  key)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(authority))
              .addExtension(
                  Extension.keyUsage,
                  true,
                  new KeyUsage(authority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature))
              .addExtension(
                  Extension.subjectKeyIdentifier, false, keyIds.createSubjectKeyIdentifier(key))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  keyIds.createAuthorityKeyIdentifier(signer.getPublic()));
      if (!authority) {
        KeyPurposeId[] uses = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(uses));
      }
      if (!hosts.isEmpty()) {
        GeneralName[] names = hosts.stream().map(Authority::hostName).toArray(GeneralName[]::new);
        builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      }
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(new JcaContentSignerBuilder(SIGNATURE).build(signer.getPrivate())));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static GeneralName hostName(String host) {
    return new GeneralName(
        InetAddresses.isInetAddress(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }
}
