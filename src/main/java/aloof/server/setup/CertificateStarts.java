package aloof.server.setup;

import aloof.proto.Revocation;
import aloof.rpc.Authority;
import aloof.rpc.Subject;
import aloof.rpc.Trust;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Revocations tell a holder's older certificates from newer ones by their starts, so those must
 * rise even where the administrator's clock doesn't. Certificates start a day early, which leaves
 * that much room. They count in whole seconds.
 */
final class CertificateStarts {
  private CertificateStarts() {}

  /** The start for a holder's next certificate: after its last, and past its revocations. */
  static Instant next(
      String name, Optional<X509Certificate> last, List<Trust.Note> notes, Instant now) {
    Stream<Instant> revoked =
        notes.stream()
            .flatMap(note -> note.says().getRevokedList().stream())
            .filter(revocation -> revocation.getName().equals(name))
            .map(revocation -> Instant.ofEpochMilli(revocation.getStartingBefore()));
    return latest(
        Authority.startOf(now),
        Stream.concat(last.map(CertificateStarts::after).stream(), revoked),
        now);
  }

  /** The start for a certificate that goes with another. */
  static Instant notBefore(Optional<X509Certificate> other, Instant now) {
    return latest(
        Authority.startOf(now), other.map(each -> each.getNotBefore().toInstant()).stream(), now);
  }

  /** Takes back a holder's newest certificate, and all that were issued before it or before now. */
  static List<Revocation> upTo(X509Certificate newest, Instant now) {
    // The clock stands for what copies of the folder have issued.
    Instant byClock = Authority.startOf(now.truncatedTo(ChronoUnit.SECONDS).plusSeconds(1));
    Instant before = latest(byClock, Stream.of(after(newest)), now);
    Revocation earlier =
        Revocation.newBuilder()
            .setName(Subject.of(newest).name())
            .setStartingBefore(before.toEpochMilli())
            .build();
    return before.isBefore(after(newest)) ? List.of(earlier, only(newest)) : List.of(earlier);
  }

  /**
   * Takes back a machine's certificate, and the HTTPS certificates that were issued before the one
   * that has replaced it, or will.
   */
  static Revocation withHttps(X509Certificate certificate, X509Certificate newest, Instant now) {
    long replaced =
        newest.getNotBefore().toInstant().isAfter(certificate.getNotBefore().toInstant())
            ? newest.getNotBefore().toInstant().toEpochMilli()
            : upTo(certificate, now).getFirst().getStartingBefore();
    return only(certificate).toBuilder().setStartingBefore(replaced).build();
  }

  static Revocation only(X509Certificate certificate) {
    return Revocation.newBuilder()
        .setName(Subject.of(certificate).name())
        .setSerial(Authority.serialOf(certificate))
        .build();
  }

  static Instant after(X509Certificate certificate) {
    return certificate.getNotBefore().toInstant().plusSeconds(1);
  }

  /** Leaves out times to come, or the holder could get no valid certificate until then. */
  private static Instant latest(Instant least, Stream<Instant> others, Instant now) {
    return Stream.concat(Stream.of(least), others.filter(time -> !time.isAfter(now)))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }
}
