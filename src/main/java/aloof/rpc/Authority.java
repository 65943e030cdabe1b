package aloof.rpc;

import aloof.proto.SignedNote;
import aloof.proto.TrustNote;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The certificate authority of one bank, or of the consortium, whose bank is the empty string. */
public final class Authority {
  static final String SIGNATURE = "SHA256withECDSA";

  private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);

  /** The longest life that all common browsers accept from a private authority. */
  public static final Duration HOLDER_LIFE = Duration.ofDays(824);

  /** Certificates are backdated by this much, for machines whose clocks are behind. */
  private static final Duration CLOCK_SLACK = Duration.ofDays(1);

  private final KeyChain own;

  /** For each rotation, newest first, the new authority's certificate as the old one signed it. */
  private final List<X509Certificate> lineage;

  public Authority(KeyChain own, List<X509Certificate> lineage) {
    this.own = own;
    this.lineage = List.copyOf(lineage);
  }

  public static Authority create(String bank) {
    KeyPair keys = newKeys();
    Subject subject = new Subject("aloof", Subject.AUTHORITY, bank);
    X509Certificate certificate =
        CertificateSigner.sign(
            subject, keys, subject, keys.getPublic(), List.of(), startNow(), AUTHORITY_LIFE);
    return new Authority(new KeyChain(keys.getPrivate(), List.of(certificate)), List.of());
  }

  /** A new authority for the same site. Whoever trusts this one accepts what that one issues. */
  public Authority successor() {
    Subject subject = Subject.of(own.certificate());
    KeyChain next = create(subject.bank()).own;
    List<X509Certificate> longer = new ArrayList<>(lineage);
    longer.addFirst(
        CertificateSigner.sign(
            subject,
            keys(),
            subject,
            next.certificate().getPublicKey(),
            List.of(),
            startNow(),
            AUTHORITY_LIFE));
    return new Authority(next, longer);
  }

  /** The bank that an authority's certificate speaks for. */
  public static String bankOf(X509Certificate authority) {
    return Subject.of(authority).bank();
  }

  public static String serialOf(X509Certificate certificate) {
    return certificate.getSerialNumber().toString(16);
  }

  /** The start of the certificates that are issued at a time. */
  public static Instant startOf(Instant issued) {
    return issued.minus(CLOCK_SLACK);
  }

  private static Instant startNow() {
    return startOf(Instant.now());
  }

  /** Its key and its self-signed certificate. */
  public KeyChain own() {
    return own;
  }

  public List<X509Certificate> lineage() {
    return lineage;
  }

  /** The certificate's life counts from its start, a day ago. */
  public KeyChain issue(Caller holder, Duration life) {
    return issue(holder, startNow(), life);
  }

  public KeyChain issue(Caller holder, Instant start, Duration life) {
    return issue(Subject.of(holder), List.of(), start, life);
  }

  /** Issues a web server's certificate, which is of no use for calls between processes. */
  public KeyChain issueHttps(String name, List<String> hosts, Instant start, Duration life) {
    return issue(new Subject(name, Subject.HTTPS, bankOf(own.certificate())), hosts, start, life);
  }

  /** Issues credentials in memory, for a new authority that has revoked nothing. */
  public Credentials credentials(Caller holder, Authority... alsoTrusted) {
    return new Credentials(
        issue(holder, HOLDER_LIFE),
        Stream.concat(Stream.of(this), Stream.of(alsoTrusted))
            .map(authority -> authority.own.certificate())
            .toList(),
        List.of());
  }

  public SignedNote sign(TrustNote note) {
    return SignedNote.newBuilder()
        .setNote(note.toByteString())
        .setSignature(Signatures.sign(own.key(), note.toByteString()))
        .addAllSigner(Signatures.encode(lineage.isEmpty() ? own.chain() : lineage))
        .build();
  }

  private KeyChain issue(Subject subject, List<String> hosts, Instant start, Duration life) {
    KeyPair keys = newKeys();
    List<X509Certificate> chain = new ArrayList<>(lineage);
    chain.addFirst(
        CertificateSigner.sign(
            Subject.of(own.certificate()), keys(), subject, keys.getPublic(), hosts, start, life));
    return new KeyChain(keys.getPrivate(), chain);
  }

  private KeyPair keys() {
    return new KeyPair(own.certificate().getPublicKey(), own.key());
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
}
