package aloof.storage.load;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogQuery;
import aloof.proto.CatalogUpdate;
import aloof.proto.PieceFile;
import aloof.proto.PieceFiles;
import aloof.proto.PieceRef;
import aloof.proto.PutPiecesReply.Outcome;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.PieceLists;
import aloof.storage.catalog.Placement;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Makes the pieces of one ticket durable: on three machines where it can, and never on fewer than
 * two. Safe for many threads.
 */
public final class Uploader {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
  private static final Duration BUSY_PAUSE = Duration.ofMillis(250);
  private static final Duration LAYOUT_LIFE = Duration.ofSeconds(2);

  /** No room for enough copies. Waiting won't help, and the load's pieces should go. */
  static final class DisksFull extends Unavailable {
    DisksFull(SortedSet<String> machines) {
      super(
          "Nothing was stored: the disk is full or failing on "
              + String.join(", ", machines)
              + ".");
    }
  }

  /** What the catalog last said. */
  record Target(Placement placement, List<String> down, long position, long askedNanos) {
    /** Two, except in a bank of one machine. */
    int leastCopies() {
      return Math.min(2, placement.copies());
    }
  }

  /** A piece and the machines that have confirmed it. */
  private record Upload(PieceFile file, Set<String> storedOn) {
    int partition() {
      return file.getRef().getPartition();
    }
  }

  private final long ticket;
  private final boolean resumed;
  private final BankCaller peers;
  private final Scheduler scheduler;
  private final Set<String> full = ConcurrentHashMap.newKeySet();
  private final SortedSet<Integer> detoured = new TreeSet<>();
  private volatile Target target;

  /**
   * @param resumed whether machines may have the pieces already, and so are asked first
   */
  public Uploader(
      long ticket, boolean resumed, CatalogUpdate state, BankCaller peers, Scheduler scheduler) {
    this.ticket = ticket;
    this.resumed = resumed;
    this.peers = peers;
    this.scheduler = scheduler;
    this.target = targetOf(state, new Placement(state.getHead().getLayout()), scheduler.nanos());
  }

  private static Target targetOf(CatalogUpdate state, Placement known, long nanos) {
    return new Target(
        known.update(state.getHead().getLayout()),
        state.getDownList(),
        state.getHead().getPosition(),
        nanos);
  }

  public long ticket() {
    return ticket;
  }

  Target target() {
    if (scheduler.nanos() - target.askedNanos() > LAYOUT_LIFE.toNanos()) {
      var query = CatalogQuery.newBuilder().setMinPosition(target.position()).build();
      target =
          targetOf(peers.askCatalog(BankCalls.QUERY, query), target.placement(), scheduler.nanos());
    }
    return target;
  }

  /** For the catalog, once {@link #store} has returned for each of the pieces. */
  public synchronized CatalogCommand.Written written(List<PieceRef> pieces) {
    return CatalogCommand.Written.newBuilder()
        .setTicket(ticket)
        .addAllPieces(pieces)
        .addAllDetouredPartitions(detoured)
        .build();
  }

  /** Stores pieces that together fit one message. */
  public void store(List<PieceFile> files) {
    List<Upload> uploads = files.stream().map(file -> new Upload(file, new HashSet<>())).toList();
    long start = scheduler.nanos();
    while (true) {
      Target now = target();
      int least = now.leastCopies();
      Set<String> failed = new HashSet<>();
      while (sendRound(uploads, now, least, failed)) {
        // Each round either stores copies or rules out a machine.
      }
      if (uploads.stream().allMatch(upload -> upload.storedOn().size() >= least)) {
        noteDetours(uploads, now.placement());
        return;
      }
      if (now.placement().candidates(0).size() - full.size() < least) {
        throw new DisksFull(new TreeSet<>(full));
      }
      if (scheduler.nanos() - start > BankCaller.PATIENCE.toNanos()) {
        throw new Unavailable(
            "The load is not stored: fewer than " + least + " of the bank's machines can take it.");
      }
      scheduler.sleep(RETRY_PAUSE);
    }
  }

  /** Sends each piece to the machines it still needs, and says whether there were any. */
  private boolean sendRound(List<Upload> uploads, Target now, int least, Set<String> failed) {
    Map<String, List<Upload>> plan = new TreeMap<>();
    for (Upload upload : uploads) {
      int copies = upload.storedOn().size();
      for (BankMachine machine :
          peers.bestFirst(now.placement().candidates(upload.partition()), now.down())) {
        String name = machine.getName();
        // A machine that seems down is worth waiting for only if the load would fail without it.
        boolean doubtful = now.down().contains(name) || peers.suspected(machine.getAddress());
        if (copies < (doubtful ? least : now.placement().copies())
            && !upload.storedOn().contains(name)
            && !failed.contains(name)
            && !full.contains(name)) {
          plan.computeIfAbsent(name, _ -> new ArrayList<>()).add(upload);
          copies++;
        }
      }
    }
    Map<String, CompletableFuture<Boolean>> sent = new TreeMap<>();
    plan.forEach(
        (name, share) -> {
          BankMachine machine = now.placement().machine(name).orElseThrow();
          List<PieceFile> files = share.stream().map(Upload::file).toList();
          sent.put(name, scheduler.fork("put", () -> send(machine, files)));
        });
    sent.forEach(
        (name, stored) -> {
          if (scheduler.join(stored)) {
            plan.getOrDefault(name, List.of()).forEach(upload -> upload.storedOn().add(name));
          } else {
            failed.add(name);
          }
        });
    return !plan.isEmpty();
  }

  private boolean send(BankMachine machine, List<PieceFile> files) {
    String address = machine.getAddress();
    long start = scheduler.nanos();
    try {
      List<PieceFile> lacking = resumed ? lacking(address, files) : files;
      PieceFiles request = PieceFiles.newBuilder().addAllFiles(lacking).build();
      while (!lacking.isEmpty()) {
        Outcome outcome =
            peers.call(address, BankCalls.PUT, request, BankCalls.TRANSFER_TIMEOUT).getOutcome();
        if (outcome == Outcome.STORED) {
          break;
        }
        if (outcome != Outcome.BUSY) {
          full.add(machine.getName());
          return false;
        }
        if (scheduler.nanos() - start > BankCalls.TRANSFER_TIMEOUT.toNanos()) {
          return false;
        }
        scheduler.sleep(BUSY_PAUSE.multipliedBy(1 + Math.floorMod(scheduler.randomLong(), 4)));
      }
      return true;
    } catch (Unavailable e) {
      return false;
    }
  }

  private List<PieceFile> lacking(String address, List<PieceFile> files) {
    var refs = PieceLists.refs(files.stream().map(PieceFile::getRef).toList());
    List<PieceRef> held =
        peers.call(address, BankCalls.HELD, refs, BankCalls.TRANSFER_TIMEOUT).getPiecesList();
    return files.stream().filter(file -> !held.contains(file.getRef())).toList();
  }

  private synchronized void noteDetours(List<Upload> uploads, Placement placement) {
    for (Upload upload : uploads) {
      if (!placement.holders(upload.partition()).stream()
          .allMatch(holder -> upload.storedOn().contains(holder.getName()))) {
        detoured.add(upload.partition());
      }
    }
  }
}
