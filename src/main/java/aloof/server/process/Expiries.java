package aloof.server.process;

import aloof.proto.CertificateReport;
import aloof.proto.CertificateReport.Certificate;
import aloof.proto.CertificateReport.Certificate.Use;
import aloof.rpc.Credentials;
import aloof.rpc.Method;
import aloof.rpc.Role;
import aloof.rpc.Subject;
import com.google.protobuf.Empty;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The certificates that a process or a command knows of, and the warnings that they call for. */
public final class Expiries {
  public static final Method<Empty, CertificateReport> REPORT =
      new Method<>(
          "server.certificates",
          Empty.getDefaultInstance(),
          CertificateReport.getDefaultInstance(),
          Set.of(Role.values()));

  private static final Duration NOTICE = Duration.ofDays(60);

  private Expiries() {}

  public static Certificate of(Use use, String holder, X509Certificate certificate) {
    return Certificate.newBuilder()
        .setUse(use)
        .setHolder(holder)
        .setStarts(certificate.getNotBefore().toInstant().toEpochMilli())
        .setExpires(certificate.getNotAfter().toInstant().toEpochMilli())
        .build();
  }

  /** Its own certificate, each site's newest authority, and those that peers have presented. */
  public static List<Certificate> known(Credentials credentials) {
    List<Certificate> known = new ArrayList<>();
    known.add(of(Use.OWN, credentials.self().name(), credentials.certificate()));
    Map<String, X509Certificate> newest = new TreeMap<>();
    credentials
        .trust()
        .authorities()
        .forEach(
            authority ->
                newest.merge(
                    Subject.of(authority).bank(),
                    authority,
                    BinaryOperator.maxBy(Comparator.comparing(X509Certificate::getNotAfter))));
    newest.forEach(
        (site, authority) ->
            known.add(of(Use.AUTHORITY, site.isEmpty() ? "the consortium" : site, authority)));
    credentials
        .seenLately()
        .forEach(peer -> known.add(of(Use.PEER, Subject.of(peer).name(), peer)));
    return known;
  }

  /**
   * A sentence for each holder whose newest certificate is out of date or soon will be, the most
   * urgent first. A peer may not have seen the newest yet.
   */
  public static List<String> warnings(Collection<Certificate> certificates) {
    Map<String, Certificate> newest = new TreeMap<>();
    certificates.forEach(
        each ->
            newest.merge(
                describe(each),
                each,
                BinaryOperator.maxBy(
                    Comparator.comparingLong(Certificate::getStarts)
                        .thenComparingLong(Certificate::getExpires))));
    return newest.values().stream()
        .sorted(Comparator.comparingLong(Certificate::getExpires))
        .flatMap(certificate -> warning(certificate).stream())
        .toList();
  }

  public static boolean expired(Certificate certificate) {
    return certificate.getExpires() < System.currentTimeMillis();
  }

  /** One that is made to be short-lived gets notice for a third of its life. */
  public static Optional<String> warning(Certificate certificate) {
    long notice =
        Math.min(NOTICE.toMillis(), (certificate.getExpires() - certificate.getStarts()) / 3);
    if (System.currentTimeMillis() < certificate.getExpires() - notice) {
      return Optional.empty();
    }
    return Optional.of(
        "%s %s at %s."
            .formatted(
                describe(certificate),
                expired(certificate) ? "expired" : "expires",
                Instant.ofEpochMilli(certificate.getExpires())));
  }

  private static String describe(Certificate certificate) {
    String what =
        switch (certificate.getUse()) {
          case HTTPS -> "HTTPS certificate";
          case AUTHORITY -> "authority";
          case OWN, PEER, UNRECOGNIZED -> "certificate";
        };
    return "The " + what + " of " + certificate.getHolder();
  }
}
