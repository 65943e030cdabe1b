package aloof.server.setup;

import aloof.model.Refusal;
import aloof.proto.ProcessEntry;
import aloof.proto.Seating;
import aloof.raft.membership.Member;
import aloof.raft.membership.SeatGossip;
import aloof.raft.membership.SeatingFile;
import aloof.raft.membership.Seats;
import aloof.rpc.Network;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds, for a command, the processes that hold the seats of a site's Raft group today.
 *
 * <p>Only processes of the folder's own copy answer. They can still disagree, since one may have
 * missed a handover, or the emptying of its site.
 */
public final class MemberFinder {
  private static final Duration WAIT = Duration.ofSeconds(2);

  private final List<ProcessEntry> processes;

  private final SeatingFile memo;
  private final Supplier<Network> network;
  private final Scheduler scheduler;

  // Guarded by this.

  private Seating remembered;
  private Seating current;
  private boolean unsaved;
  private boolean asked;

  private long nextLook;

  /**
   * @param processes those of the site that the folder lists
   * @param memo the seating that the folder's commands last found
   */
  MemberFinder(
      List<ProcessEntry> processes,
      SeatingFile memo,
      Supplier<Network> network,
      Scheduler scheduler) {
    this.processes = processes;

    this.memo = memo;
    this.network = network;
    this.scheduler = scheduler;

    Seating stored = memo.read();
    remembered = stored.getHoldersCount() > 0 ? stored : new Seats(founders(processes)).current();
    current = remembered;
    nextLook = scheduler.nanos() + WAIT.toNanos();
  }

  /** The members that a site began with. */
  public static List<Member> founders(List<ProcessEntry> processes) {
    return processes.stream()
        .filter(entry -> entry.getBank().isEmpty() || !entry.getApi().isEmpty())
        .map(entry -> new Member(entry.getName(), entry.getAddress()))
        .toList();
  }

  /** Without asking anyone. */
  synchronized List<String> known() {
    return Seats.addresses(current);
  }

  /** The same, but it asks before the first call, and then in the background now and then. */
  List<String> follow() {
    if (!hasAsked()) {
      return Seats.addresses(ask());
    }
    if (due()) {
      scheduler.start("find members", this::ask);
    }
    return known();
  }

  /** Has {@link #follow} ask nobody for this long. */
  synchronized void rest(Duration time) {
    nextLook = scheduler.nanos() + time.toNanos();
  }

  /** Asks the site. If nobody answers soon, it returns what was known. */
  Seating ask() {
    Search search = new Search(recall());
    try {
      search.run();
    } catch (Refusal _) {
      // The folder's key is unusable, which any call that matters will report.
    }
    return result();
  }

  /** Another command of the folder may have followed the site further. */
  private synchronized Seating recall() {
    Seating stored = memo.read();
    if (stored.getVersion() > remembered.getVersion()) {
      advance(stored);
    }
    return remembered;
  }

  private synchronized void advance(Seating told) {
    // At the same version too: until a seat is handed over, the members' configs say where it is.
    if (continues(told, remembered)) {
      remember(told);
    }
  }

  private synchronized void remember(Seating told) {
    current = told.toBuilder().clearHearsay().build();
    unsaved |= !current.equals(remembered);
    remembered = current;
  }

  private synchronized void useForNow(Seating told) {
    current = told;
  }

  private synchronized Seating result() {
    asked = true;
    unsaved = unsaved && !memo.write(remembered);
    return current;
  }

  private synchronized boolean hasAsked() {
    return asked;
  }

  private synchronized boolean due() {
    boolean due = scheduler.nanos() - nextLook >= 0;
    if (due) {
      nextLook = scheduler.nanos() + WAIT.toNanos();
    }
    return due;
  }

  private static boolean continues(Seating told, Seating known) {
    return known.getFounding() != 0
        && told.getFounding() == known.getFounding()
        && told.getVersion() >= known.getVersion();
  }

  /** One round of questions, which asks each address once. */
  private final class Search {
    private final Seating from;
    private final Set<String> addressed = new HashSet<>();
    private final Map<String, Seating> answers = new ConcurrentSkipListMap<>();
    private final CompletableFuture<Void> found = new CompletableFuture<>();

    Search(Seating from) {
      this.from = from;
    }

    void run() {
      askAlso(Seats.addresses(from).stream());
      if (!found.isDone() && !isToldByAllItsMembers(from)) {
        askAlso(processes.stream().map(ProcessEntry::getAddress));
        askAlso(answers.values().stream().flatMap(told -> Seats.addresses(told).stream()));
      }
      if (!found.isDone()) {
        newestOfAMember().ifPresent(this::goOver);
      }
    }

    private Optional<Seating> newestOfAMember() {
      return answers.entrySet().stream()
          .filter(answer -> Seats.addresses(answer.getValue()).contains(answer.getKey()))
          .map(Map.Entry::getValue)
          .max(
              Comparator.comparing((Seating told) -> told.getFounding() != 0)
                  .thenComparingLong(Seating::getVersion));
    }

    /** Blank disks, or a lone old one, say too little for the folder to forget what it knew. */
    private void goOver(Seating told) {
      if (from.getFounding() == 0 || (told.getFounding() != 0 && isToldByAllItsMembers(told))) {
        remember(told);
      } else {
        useForNow(told);
      }
    }

    private boolean isToldByAllItsMembers(Seating seating) {
      return Seats.addresses(seating).stream().map(answers::get).allMatch(seating::equals);
    }

    private void askAlso(Stream<String> addresses) {
      var all =
          addresses.filter(addressed::add).map(this::question).toArray(CompletableFuture<?>[]::new);
      scheduler.await(CompletableFuture.anyOf(found, CompletableFuture.allOf(all)), WAIT);
    }

    private CompletableFuture<?> question(String address) {
      return SeatGossip.ask(network.get(), address)
          .thenAccept(told -> hear(address, told))
          .exceptionally(_ -> null);
    }

    private void hear(String address, Seating told) {
      answers.put(address, told);
      // A machine without a seat repeats the last seating also after its site was emptied.
      if (continues(told, from)
          && (Seats.addresses(from).contains(address) || told.getVersion() > from.getVersion())) {
        advance(told);
        found.complete(null);
      }
    }
  }
}
