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
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds, for a command, the processes that hold the seats of a site's Raft group today. */
public final class MemberFinder {
  private static final Duration WAIT = Duration.ofSeconds(2);

  private final List<ProcessEntry> processes;
  private final SeatingFile memo;
  private final Supplier<Network> network;
  private final Scheduler scheduler;
  private volatile Seats seats;

  /** Guarded by this. */
  private long nextLook;

  /**
   * @param processes those of the site that the folder lists
   * @param memo leads to a site whose listed processes have all gone. It only says whom to ask,
   *     since the site may have been founded anew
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
    seats = new Seats(founders(processes));
    nextLook = scheduler.nanos();
  }

  /** The members that a site began with. */
  public static List<Member> founders(List<ProcessEntry> processes) {
    return processes.stream()
        .filter(entry -> entry.getBank().isEmpty() || !entry.getApi().isEmpty())
        .map(entry -> new Member(entry.getName(), entry.getAddress()))
        .toList();
  }

  /** Without asking anyone. */
  List<String> known() {
    return seats.addresses();
  }

  /** The same, but it asks in the background now and then. */
  List<String> follow() {
    if (due()) {
      scheduler.start("find members", this::ask);
    }
    return known();
  }

  /** Asks the site. If nobody answers soon, it returns what was known. */
  Seating ask() {
    Seating remembered = memo.read();
    Set<String> asked = new LinkedHashSet<>(known());
    asked.addAll(Seats.addresses(remembered));
    if (!answers(asked, remembered)) {
      answers(processes.stream().map(ProcessEntry::getAddress).toList(), remembered);
    }
    if (isRefoundedElsewhere(remembered)) {
      seats =
          new Seats(
              remembered.getHoldersList().stream()
                  .map(holder -> new Member(holder.getName(), holder.getAddress()))
                  .toList());
    }
    Seating found = seats.current();
    boolean refounded = found.getFounding() != 0 && remembered.getVersion() > 0;
    if ((found.getVersion() > 0 || refounded) && !found.equals(remembered)) {
      memo.write(found);
    }
    return found;
  }

  /**
   * Whether the ledger was founded anew where its coordinators had moved to, so that no seating
   * leads there any more. A bank is different: a node that answers need not be a member.
   */
  private boolean isRefoundedElsewhere(Seating remembered) {
    // Any answer counts, since an emptied ledger has no founding until it is restored.
    Seating any = Seating.getDefaultInstance();
    return seats.current().getVersion() == 0
        && processes.stream().allMatch(entry -> entry.getBank().isEmpty())
        && !known().containsAll(Seats.addresses(remembered))
        && answers(Seats.addresses(remembered), any)
        && !answers(known(), any);
  }

  /** A replaced member with an empty disk knows less than the folder, and is no answer. */
  private boolean answers(Collection<String> addresses, Seating remembered) {
    try {
      CompletableFuture<Boolean> any =
          new SeatGossip(seats, network.get())
              .exchangeUntil(
                  addresses,
                  found ->
                      found.getFounding() != 0 || found.getVersion() >= remembered.getVersion());
      return scheduler.await(any, WAIT) && scheduler.join(any);
    } catch (Refusal _) {
      // The folder's key is unusable, which any call that matters will report.
      return false;
    }
  }

  private synchronized boolean due() {
    boolean due = scheduler.nanos() - nextLook >= 0;
    if (due) {
      nextLook = scheduler.nanos() + WAIT.toNanos();
    }
    return due;
  }
}
