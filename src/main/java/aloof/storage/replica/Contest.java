package aloof.storage.replica;

import aloof.proto.VersionRules;
import aloof.proto.VersionRules.Adoption;
import aloof.storage.load.Ruling;
import aloof.storage.piece.Stamp;
import aloof.storage.piece.Version;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rule for who wins: a versioned row, or what the bank has under its id. The higher version
 * does. At the same version the row wins, unless the record was changed by hand since. A deletion
 * often has the version of the row that it deletes, so it counts as the later of the two. An image
 * from before an update counts as the earliest of its version.
 *
 * <p>A watermark feed reads its table as it is now, so there a version that the same feed has seen
 * higher is a change too, as in the repeated hour of autumn. It counts like the same version. If
 * another source has left the higher one, only the user knows whether both read one table.
 *
 * @param content the row's, as in a {@link Stamp}
 * @param superseded whether the id has a bad row that may be newer
 * @param stamp of the last row that was taken for the id
 */
record Contest(
    VersionRules rules, Version version, long content, boolean superseded, @Nullable Stamp stamp) {
  /** Whether the ruling depends on the stored record, which most don't. */
  boolean needsRecord() {
    return byStamp() == null;
  }

  /**
   * @param record the stored record's content in each order of its features. Empty if there is none
   */
  Ruling ruling(Set<Long> record) {
    Ruling ruling = byStamp();
    if (ruling != null) {
      return ruling;
    }
    if (stamp == null || isAdopted()) {
      return adopt(record);
    }
    if (isBelowAnotherSource(stamp)) {
      return belowAnotherSource(stamp, record);
    }
    boolean fell = version.compareTo(stamp.version()) < 0;
    if (deletesAgain(stamp)) {
      return fell ? belowOwnDeletion(record) : adopt(record);
    }
    // Only the user knows whether the feed that deleted it is this one under another name.
    if (stamp.content() < 0 && stamp.feed() != rules.getFeed() && record.isEmpty()) {
      return adopt(record);
    }
    // Not for a deletion, whose record an expiry's undo may bring back.
    if (record.contains(content) && !fell) {
      return record.contains(stamp.content()) ? Ruling.SAME : Ruling.CAUGHT_UP;
    }
    return matches(stamp.content(), record) ? Ruling.TAKE : Ruling.BY_HAND;
  }

  private boolean isBelowAnotherSource(Stamp taken) {
    return version.compareTo(taken.version()) < 0 && rules.getFeed() != taken.feed();
  }

  /** Under {@code TAKE} each such id becomes this feed's, so that it is not asked about again. */
  private Ruling belowAnotherSource(Stamp taken, Set<Long> record) {
    boolean take = rules.getChoice() == Adoption.Choice.TAKE;
    // Times mean the same everywhere, but nobody has said that two tables share a counter.
    if (!take && !version.isTime()) {
      return Ruling.NEWER;
    }
    if (matches(content, record)) {
      return take ? Ruling.STAMP : Ruling.OLDER;
    }
    if (!deletesAgain(taken) && !matches(taken.content(), record)) {
      return take ? Ruling.KEPT : Ruling.BY_HAND;
    }
    return take ? Ruling.TAKE : Ruling.NEWER;
  }

  /** Only the user knows whether the log counts anew, or this copy of it lacks its last rows. */
  private Ruling belowOwnDeletion(Set<Long> record) {
    if (rules.getChoice() == Adoption.Choice.TAKE) {
      return Ruling.TAKE;
    }
    return record.isEmpty() || rules.getChoice() == Adoption.Choice.KEEP
        ? Ruling.OLDER
        : Ruling.NEWER;
  }

  /**
   * To a log of deletions that counts anew, the record's return would look like a change by hand.
   */
  private boolean deletesAgain(Stamp taken) {
    return content < 0 && taken.content() < 0;
  }

  private @Nullable Ruling byStamp() {
    if (rules.getTakeAll()) {
      return Ruling.TAKE;
    }
    if (stamp == null) {
      return isAdopted() ? null : Ruling.TAKE;
    }
    if (stamp.version().isTime() != version.isTime()) {
      return Ruling.INCOMPARABLE;
    }
    int order = version.compareTo(stamp.version());
    if (order == 0 && (content == Stamp.BEFORE) != (stamp.content() == Stamp.BEFORE)) {
      return content == Stamp.BEFORE ? Ruling.SAME : Ruling.TAKE;
    }
    boolean revives = stamp.content() < 0 && content >= 0;
    if (order == 0 && revives && (rules.getFeed() == 0 || stamp.feed() == 0)) {
      return Ruling.OLDER;
    }
    if (order < 0 && (rules.getFeed() == 0 || superseded)) {
      return Ruling.OLDER;
    }
    if (isBelowAnotherSource(stamp)) {
      return rules.getChoice() == Adoption.Choice.KEEP ? Ruling.OLDER : null;
    }
    if (isAdopted() || order < 0) {
      return null;
    }
    return order > 0 ? Ruling.TAKE : atSameVersion(stamp.content(), stamp.feed());
  }

  private @Nullable Ruling atSameVersion(long taken, int feed) {
    if (content == taken || (content == Stamp.UNREAD && taken > 0)) {
      return Ruling.SAME;
    }
    if (content < 0 && taken < 0) {
      // A log of deletions that names an id once more on the same day means it again.
      if (rules.getFeed() == feed) {
        return content < taken ? Ruling.TAKE : Ruling.STAMP;
      }
      // Another query may only have counted otherwise, so the user decides.
      return content < taken ? null : Ruling.SAME;
    }
    return null;
  }

  /** Whether an earlier release may have taken the row. The undo of such a load leaves stamps. */
  private boolean isAdopted() {
    Adoption adoption = rules.getAdoption();
    VersionRules.Bound highest = version.isTime() ? adoption.getTime() : adoption.getNumber();
    return rules.hasAdoption()
        && (stamp == null || !adoption.getOnlyUnstamped())
        && (version.compareTo(new Version(highest.getHigh(), highest.getLow())) <= 0
            || (stamp != null && version.equals(stamp.version())));
  }

  private Ruling adopt(Set<Long> record) {
    if (matches(content, record)) {
      return Ruling.STAMP;
    }
    return switch (rules.getChoice()) {
      case KEEP -> Ruling.KEPT;
      case TAKE, ALL -> Ruling.TAKE;
      case ASK, UNRECOGNIZED -> record.isEmpty() ? Ruling.MISSING : Ruling.DIFFERENT;
    };
  }

  private static boolean matches(long content, Set<Long> record) {
    return content < 0 ? record.isEmpty() : record.contains(content);
  }
}
