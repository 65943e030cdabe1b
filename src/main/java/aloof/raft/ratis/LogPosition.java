package aloof.raft.ratis;

import aloof.proto.RaftPlace;
import com.google.common.collect.Comparators;
import java.util.Comparator;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** A place in the log. Of two logs, Raft prefers the one whose last place is greater. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The end of an empty log. */
  static final LogPosition NONE = new LogPosition(0, -1);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  static LogPosition of(@Nullable TermIndex place) {
    return place == null ? NONE : new LogPosition(place.getTerm(), place.getIndex());
  }

  static LogPosition of(TermIndexProto place) {
    return place.getTerm() == 0 ? NONE : new LogPosition(place.getTerm(), place.getIndex());
  }

  static LogPosition of(RaftPlace place) {
    return new LogPosition(place.getTerm(), place.getIndex());
  }

  RaftPlace toProto() {
    return RaftPlace.newBuilder().setTerm(term).setIndex(index).build();
  }

  TermIndex toRatis() {
    return TermIndex.valueOf(term, index);
  }

  boolean reaches(LogPosition other) {
    return compareTo(other) >= 0;
  }

  LogPosition max(LogPosition other) {
    return Comparators.max(this, other);
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
