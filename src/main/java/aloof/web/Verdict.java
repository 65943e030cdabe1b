package aloof.web;

import aloof.proto.StoredVerdict;
import java.time.Instant;
import java.util.List;

/** A verdict as the API shows it. */
record Verdict(String verdict, String note, String by, Instant at) {
  static final List<String> KINDS = List.of("fraud", "benign", "bad-data");

  static Verdict of(StoredVerdict stored) {
    return new Verdict(
        stored.getVerdict(),
        stored.getNote(),
        stored.getAuthor(),
        Instant.ofEpochMilli(stored.getMillis()));
  }
}
