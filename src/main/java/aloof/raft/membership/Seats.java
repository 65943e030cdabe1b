package aloof.raft.membership;

import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The newest seating of a Raft group that one process knows of. What was committed stays true, so
 * it may be learned from anyone who has it, ahead of the log or without one. Thread-safe.
 */
public final class Seats {
  private final Predicate<Seating> store;
  private volatile Seating current;
  private CompletableFuture<Void> change = new CompletableFuture<>();

  /** Starts with the members that the config names. */
  public Seats(List<Member> configured) {
    this(configured, _ -> true);
  }

  /** Goes on from the seating in a file, and keeps each newer one there. */
  public Seats(List<Member> configured, SeatingFile file) {
    this(configured, file::write);
    learn(file.read());
  }

  private Seats(List<Member> configured, Predicate<Seating> store) {
    this.store = store;
    var first = Seating.newBuilder();
    configured.forEach(m -> first.addHoldersBuilder().setName(m.name()).setAddress(m.address()));
    current = first.build();
  }

  public Seating current() {
    return current;
  }

  /** The current seating if it was committed, and else an empty one, which nobody learns. */
  public Seating committed() {
    Seating known = current;
    return known.getVersion() > 0 ? known : Seating.getDefaultInstance();
  }

  public List<String> addresses() {
    return addresses(current);
  }

  public static List<String> addresses(Seating seating) {
    return seating.getHoldersList().stream().map(SeatHolder::getAddress).toList();
  }

  /** A copy of a member at another address has no seat, unless its own config says so. */
  public static Optional<SeatHolder> heldBy(Member process, Seating known) {
    return known.getHoldersList().stream()
        .filter(holder -> holder.getName().equals(process.name()))
        .filter(holder -> known.getVersion() == 0 || holder.getAddress().equals(process.address()))
        .findFirst();
  }

  public synchronized void learn(Seating committed) {
    if (committed.getVersion() > current.getVersion()) {
      // Stored first, since whoever hears of it from here may switch the old holder off.
      var _ = store.test(committed);
      current = committed;
      CompletableFuture<Void> awaited = change;
      change = new CompletableFuture<>();
      awaited.complete(null);
    }
  }

  /** Stores the seating if a disk fault has kept it from that, and says whether it is stored. */
  public synchronized boolean store() {
    return store.test(committed());
  }

  /** Completes when a newer seating is learned. Take it before reading the current one. */
  public synchronized CompletableFuture<Void> nextChange() {
    return change;
  }
}
