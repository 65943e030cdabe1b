package aloof.raft.membership;

import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The newest seating of a Raft group that one process knows of. What was committed stays true, so
 * it may be learned from anyone who has it under the same founding, ahead of the log or without
 * one. Thread-safe.
 */
public final class Seats {
  private final Predicate<Seating> store;
  private final Place place;
  private final Seating configured;
  private volatile Seating current;

  // Guarded by this.
  private final Map<String, Long> foundingAt = new HashMap<>();
  private long arrivedWith;
  private CompletableFuture<Void> change = new CompletableFuture<>();

  /** Starts with the members that the config names. */
  public Seats(List<Member> members) {
    this(members, Place.UNKNOWN, Seating.getDefaultInstance(), _ -> true);
  }

  /** Goes on from the seating in a file, and keeps each newer one there. */
  public Seats(List<Member> members, Place place, SeatingFile file) {
    this(members, place, file.read(), file::write);
  }

  public Seats(List<Member> members, Place place, Seating stored, Predicate<Seating> store) {
    this.place = place;
    arrivedWith =
        place.isApartFrom(stored.getPlace()) ? stored.getVersion() : stored.getArrivedWith();
    this.store = store;
    var first = Seating.newBuilder();
    members.forEach(m -> first.addHoldersBuilder().setName(m.name()).setAddress(m.address()));
    configured = first.build();
    current = configured;
    learn(stored);
  }

  public Seating current() {
    return current;
  }

  /** The current seating if it was committed, and else an empty one, which nobody learns. */
  public Seating committed() {
    Seating known = current;
    return known.getVersion() > 0 || known.getFounding() != 0
        ? known
        : Seating.getDefaultInstance();
  }

  /** For the site's other processes, and for commands, which also want the configured members. */
  Seating told() {
    return current.toBuilder().setPlace(place.id()).build();
  }

  /** A copy of the site on other machines has the same founding, but hands its own seats over. */
  boolean isOfAnotherPlace(Seating told) {
    return place.isApartFrom(told.getPlace());
  }

  public List<String> addresses() {
    return addresses(current);
  }

  public static List<String> addresses(Seating seating) {
    return seating.getHoldersList().stream().map(SeatHolder::getAddress).toList();
  }

  /** A copy of a member at another address has no seat, unless its own config says so. */
  public static Optional<SeatHolder> heldBy(Member process, Seating known) {
    return named(process.name(), known)
        .filter(holder -> known.getVersion() == 0 || holder.getAddress().equals(process.address()));
  }

  public static Optional<SeatHolder> named(String name, Seating known) {
    return known.getHoldersList().stream()
        .filter(holder -> holder.getName().equals(name))
        .findFirst();
  }

  /** Whether two foundings are known to differ. */
  public static boolean areApart(long founding, long other) {
    return founding != 0 && other != 0 && founding != other;
  }

  public synchronized void learn(Seating committed) {
    if (committed.getFounding() == current.getFounding()
        ? committed.getVersion() > current.getVersion()
        : current.getFounding() == 0) {
      take(committed);
    }
  }

  /**
   * Takes the first founding in this process's own log. One that it had only heard of may be from
   * before its site was emptied.
   */
  synchronized void found(Seating committed) {
    if (committed.getFounding() != current.getFounding()) {
      foundingAt.clear();
      take(committed);
    }
  }

  /**
   * Learns from the answer of the process at an address. Once most of the holders that this one
   * knows belong to another founding, its own has no quorum left, and it goes over too. A member
   * belongs to none until its log does.
   */
  synchronized void hear(String address, Seating answer) {
    if (isOfAnotherPlace(answer)) {
      return;
    }
    learn(answer);
    long founding = answer.getHearsay() ? 0 : answer.getFounding();
    foundingAt.put(address, founding);
    if (founding != 0
        && founding != current.getFounding()
        && 2
                * addresses().stream()
                    .filter(at -> foundingAt.getOrDefault(at, 0L) == founding)
                    .count()
            > current.getHoldersCount()) {
      take(answer);
    }
  }

  /** Until the first handover at this place, the members are where this process's config says. */
  private void take(Seating committed) {
    if (areApart(committed.getFounding(), current.getFounding())) {
      arrivedWith = 0;
    }
    Seating next =
        committed.getVersion() > 0
            ? readdressed(committed)
            : configured.toBuilder().setFounding(committed.getFounding()).build();
    // Stored first, since whoever hears of it from here may switch the old holder off.
    var _ = store(next);
    current = next;
    CompletableFuture<Void> awaited = change;
    change = new CompletableFuture<>();
    awaited.complete(null);
  }

  private Seating readdressed(Seating committed) {
    Seating.Builder here = committed.toBuilder().clearHearsay().clearPlace().clearArrivedWith();
    if (committed.getVersion() <= arrivedWith) {
      here.getHoldersBuilderList()
          .forEach(holder -> holder.setAddress(place.addressOf(holder.getName())));
    }
    return here.build();
  }

  /** Stores the seating if a disk fault has kept it from that, and says whether it is stored. */
  public synchronized boolean store() {
    return store(committed());
  }

  private boolean store(Seating seating) {
    return store.test(seating.toBuilder().setPlace(place.id()).setArrivedWith(arrivedWith).build());
  }

  /** Completes when a newer seating is learned. Take it before reading the current one. */
  public synchronized CompletableFuture<Void> nextChange() {
    return change;
  }
}
