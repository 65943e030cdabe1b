package aloof.raft;

import aloof.proto.RaftPlace;
import com.google.common.collect.Comparators;
import java.util.Comparator;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** A place in the log. Of two logs, Raft prefers the one whose last place is greater. */
record Place(long term, long index) implements Comparable<Place> {
  /** The end of an empty log. */
  static final Place NONE = new Place(0, -1);

  private static final Comparator<Place> ORDER =
      Comparator.comparingLong(Place::term).thenComparingLong(Place::index);

  static Place of(@Nullable TermIndex place) {
    return place == null ? NONE : new Place(place.getTerm(), place.getIndex());
  }

  static Place of(TermIndexProto place) {
    return place.getTerm() == 0 ? NONE : new Place(place.getTerm(), place.getIndex());
  }

  static Place of(RaftPlace place) {
    return new Place(place.getTerm(), place.getIndex());
  }

  RaftPlace toProto() {
    return RaftPlace.newBuilder().setTerm(term).setIndex(index).build();
  }

  TermIndex toRatis() {
    return TermIndex.valueOf(term, index);
  }

  boolean reaches(Place other) {
    return compareTo(other) >= 0;
  }

  Place max(Place other) {
    return Comparators.max(this, other);
  }

  @Override
  public int compareTo(Place other) {
    return ORDER.compare(this, other);
  }
}
