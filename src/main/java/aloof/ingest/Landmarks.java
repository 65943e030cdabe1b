package aloof.ingest;

import aloof.storage.piece.Version;
import com.google.common.collect.Comparators;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * Chooses the versions that a feed's note keeps. No erasure reaches a note, so where versions are
 * ids, or any copies one, it gets round numbers from among many rows. A lower number only makes a
 * poll read more.
 */
final class Landmarks {
  private static final int AMONG_ROWS = 128;

  /**
   * Lower ids meet a counter of revisions by chance, so such a number in a note names no record.
   */
  private static final Version LEAST_COPY = Version.of(10_000);

  private boolean hides;

  /** The highest versions that were seen. */
  private final PriorityQueue<Version> top = new PriorityQueue<>();

  Landmarks(boolean idsAreVersions) {
    hides = idsAreVersions;
  }

  void see(Version version, BooleanSupplier copiesId) {
    hides = hides || (version.compareTo(LEAST_COPY) >= 0 && copiesId.getAsBoolean());
    if (hides) {
      top.add(version);
      if (top.size() > AMONG_ROWS) {
        top.remove();
      }
    }
  }

  void forget() {
    top.clear();
  }

  /**
   * At most the newest version.
   *
   * @param floor no id, and not above the newest
   */
  Version highest(Version floor, Version newest) {
    if (!hides) {
      return newest;
    }
    return top.size() < AMONG_ROWS ? floor : Comparators.max(floor, upTo(top.element(), newest));
  }

  /** At most {@code version}, and above {@code below} if that is lower. */
  Version upTo(Version below, Version version) {
    // A database may be unable to spell a rounded date.
    if (hides && !version.isTime()) {
      BigDecimal value = version.value();
      for (int scale = -Version.LIMIT.precision(); scale < value.scale(); scale++) {
        BigDecimal round = value.setScale(scale, RoundingMode.FLOOR);
        if (round.compareTo(below.value()) > 0) {
          return Version.of(round, false);
        }
      }
    }
    return version;
  }
}
