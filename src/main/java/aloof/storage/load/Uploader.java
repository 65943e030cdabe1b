package aloof.storage.load;

import aloof.model.Unavailable;
import aloof.proto.BankMachine;
import aloof.proto.CatalogCommand;
import aloof.proto.Detour;
import aloof.proto.PieceFile;
import aloof.proto.PieceRef;
import aloof.proto.PutOutcome;
import aloof.proto.PutReply;
import aloof.proto.PutRequest;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import aloof.storage.catalog.PieceLists;
import aloof.storage.catalog.Placement;
import aloof.storage.piece.Packing;
import aloof.task.Scheduler;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Makes the pieces of one ticket durable: on three machines where it can, and never on fewer than
 * two, in different racks. A piece goes to one of them, which passes it on to the others. Safe for
 * many threads.
 */
public final class Uploader {
  private static final Duration RETRY_PAUSE = Duration.ofMillis(500);
  private static final Duration STRAGGLER_POLL = Duration.ofMillis(250);

  /** No room for enough copies. Waiting won't help, and the load's pieces should go. */
  public static final class DisksFull extends Unavailable {
    DisksFull(SortedSet<String> machines) {
      super(
          "Nothing was stored: the disk is full or failing on "
              + String.join(", ", machines)
              + ".");
    }
  }

  /**
   * A piece and the machines that have confirmed it.
   *
   * @param pending those to which it is still on its way, and which are not waited for
   */
  private record Upload(PieceFile file, Set<String> storedOn, Set<String> pending) {
    int partition() {
      return file.getRef().getPartition();
    }
  }

  /** What goes to one machine in a round, and which of that it passes on to whom. */
  private record Delivery(List<Upload> uploads, SortedMap<Relay, List<Integer>> relays) {}

  private record Relay(String machine, boolean spare) {
    static final Comparator<Relay> ORDER =
        Comparator.comparing(Relay::machine).thenComparing(Relay::spare);
  }

  private final long ticket;
  private final BankCaller peers;
  private final Scheduler scheduler;
  private final Set<String> full = ConcurrentHashMap.newKeySet();
  private final List<Detour> detours = new ArrayList<>();
  private final Supplier<Target> target;
  private final RelayChooser chooser = new RelayChooser();
  private final Stragglers stragglers;
  private volatile boolean quick;
  private volatile boolean prefersLocal;
  private volatile boolean putsOffThird;
  private volatile boolean resumed;
  private volatile boolean frees;

  /**
   * @param resumed whether machines may have the pieces already, and so are asked first
   */
  public Uploader(
      long ticket,
      boolean resumed,
      Supplier<Target> target,
      BankCaller peers,
      Scheduler scheduler) {
    this.ticket = ticket;
    this.resumed = resumed;
    this.peers = peers;
    this.scheduler = scheduler;
    this.target = target;
    this.stragglers = new Stragglers(scheduler);
  }

  public long ticket() {
    return ticket;
  }

  /** Says that the pieces replace a larger one, so that full disks take them too. */
  public void freeing() {
    frees = true;
  }

  /**
   * From now on, a slow holder is not waited for. Only for a load that fits the memory: in a larger
   * one, the slowest holder must set the pace, or it would never catch up.
   */
  void hurry() {
    quick = true;
  }

  /** From now on, a holder on this host passes the pieces on, which spares them one network hop. */
  void preferLocal() {
    prefersLocal = true;
  }

  /**
   * From now on, a hurried piece goes to two of its holders while all are well. The third fetches
   * it after the night, which spares each machine a third of its bytes until then.
   */
  void putOffThirdCopies() {
    putsOffThird = true;
  }

  void expectNothingStored() {
    resumed = false;
  }

  /** For the catalog, once {@link #store} has returned for each of the pieces. */
  public synchronized CatalogCommand.Written written(List<PieceRef> pieces) {
    return CatalogCommand.Written.newBuilder()
        .setTicket(ticket)
        .addAllPieces(pieces)
        .addAllDetours(detours)
        .build();
  }

  /** Stores pieces that together fit one message. */
  public void store(List<PieceFile> files) {
    List<Upload> uploads =
        files.stream()
            .map(file -> new Upload(Packing.pack(file), new HashSet<>(), new HashSet<>()))
            .toList();
    if (resumed) {
      findStored(uploads);
    }
    Long failingSince = null;
    while (true) {
      Target now = target.get();
      int least = now.leastCopies();
      Set<String> failed = new HashSet<>();
      while (sendRound(uploads, now, failed, quick && failingSince == null)) {
        // Each round either stores copies or rules out a machine.
      }
      if (uploads.stream()
          .allMatch(upload -> now.placement().domains(upload.storedOn()) >= least)) {
        noteDetours(uploads, now.placement());
        return;
      }
      // The slow machines are needed after all.
      uploads.forEach(upload -> upload.pending().clear());
      List<String> withRoom =
          now.placement().candidates(0).stream()
              .map(BankMachine::getName)
              .filter(name -> !full.contains(name))
              .toList();
      if (now.placement().domains(withRoom) < least) {
        throw new DisksFull(new TreeSet<>(full));
      }
      failingSince = failingSince == null ? peers.listenedNanos() : failingSince;
      if (peers.listenedNanos() - failingSince > BankCaller.PATIENCE.toNanos()) {
        throw new Unavailable(
            "The load is not stored: fewer than "
                + least
                + " of the bank's "
                + now.placement().domainsName()
                + " can take it.");
      }
      scheduler.sleep(RETRY_PAUSE);
    }
  }

  /** The machines that a piece still needs, the best first. */
  private List<String> targets(Upload upload, Target now, Set<String> failed) {
    List<String> targets = new ArrayList<>();
    Set<String> reached = new HashSet<>(upload.storedOn());
    for (BankMachine machine :
        peers.bestFirst(now.placement().candidates(upload.partition()), now.down())) {
      String name = machine.getName();
      // A machine that seems down is worth waiting for only if the load would fail without it.
      boolean doubtful = now.down().contains(name) || peers.suspected(machine.getAddress());
      if (reached.contains(name)
          || upload.pending().contains(name)
          || failed.contains(name)
          || full.contains(name)) {
        continue;
      }
      int domains = now.placement().domains(reached);
      int wanted = doubtful ? now.leastCopies() : now.placement().copies();
      if (reached.size() + upload.pending().size() < wanted
          || (domains < now.leastCopies()
              && now.placement().domains(Sets.union(reached, Set.of(name))) > domains)) {
        targets.add(name);
        reached.add(name);
      } else if (!doubtful && domains >= now.leastCopies()) {
        break;
      }
    }
    return targets;
  }

  /** Sends each piece towards the machines it still needs, and says whether there were any. */
  private boolean sendRound(List<Upload> uploads, Target now, Set<String> failed, boolean hurried) {
    Map<String, Delivery> plan = new TreeMap<>();
    for (Upload upload : uploads) {
      List<String> targets = targets(upload, now, failed);
      if (!targets.isEmpty()) {
        boolean sparing = hurried && putsOffThird && areAllHolders(targets, upload, now);
        String entry = entry(targets, sparing ? 2 : targets.size(), now);
        String spare = sparing ? spare(targets, entry, now) : "";
        targets.remove(entry);
        Delivery delivery =
            plan.computeIfAbsent(
                entry, _ -> new Delivery(new ArrayList<>(), new TreeMap<>(Relay.ORDER)));
        targets.forEach(
            next ->
                delivery
                    .relays()
                    .computeIfAbsent(new Relay(next, next.equals(spare)), _ -> new ArrayList<>())
                    .add(delivery.uploads().size()));
        delivery.uploads().add(upload);
      }
    }
    Map<String, CompletableFuture<PutReply>> replies = new TreeMap<>();
    plan.forEach(
        (name, delivery) -> {
          stragglers.asked(name);
          replies.put(name, scheduler.fork("put", () -> send(name, now, delivery, hurried)));
        });
    plan.forEach(
        (name, delivery) -> {
          PutReply reply = await(name, now, Objects.requireNonNull(replies.get(name)), hurried);
          settle(name, reply.getOutcome(), delivery.uploads(), now, failed);
          List<Relay> relays = List.copyOf(delivery.relays().keySet());
          for (int i = 0; i < reply.getStoreMicrosCount(); i++) {
            if (reply.getStoreMicros(i) > 0) {
              chooser.note(i == 0 ? name : relays.get(i - 1).machine(), reply.getStoreMicros(i));
            }
          }
          for (int i = 0; i < reply.getRelayedCount(); i++) {
            List<Integer> files = delivery.relays().getOrDefault(relays.get(i), List.of());
            settle(
                relays.get(i).machine(),
                reply.getRelayed(i),
                Lists.transform(files, delivery.uploads()::get),
                now,
                failed);
          }
        });
    return !plan.isEmpty();
  }

  private static boolean areAllHolders(List<String> targets, Upload upload, Target now) {
    return targets.size() > now.leastCopies()
        && targets.equals(
            Lists.transform(now.placement().holders(upload.partition()), BankMachine::getName));
  }

  /** The first holder is never spared, since it checks the load and searches it. Or nobody. */
  private static String spare(List<String> holders, String entry, Target now) {
    String spare = holders.get(entry.equals(holders.get(2)) ? 1 : 2);
    List<String> rest = holders.stream().filter(name -> !name.equals(spare)).toList();
    return now.placement().domains(rest) >= now.leastCopies() ? spare : "";
  }

  /** One on this host, or else one of the first so many. */
  private String entry(List<String> targets, int first, Target now) {
    List<String> local =
        targets.stream().filter(name -> prefersLocal && peers.isLocal(now.address(name))).toList();
    return chooser.choose(
        local.isEmpty() ? targets.subList(0, first) : local,
        name -> peers.isMember(now.address(name)));
  }

  /**
   * The next round passes a slow machine by, and sends to those that it was to pass on to. A silent
   * one is given up instead, so that its copies find another place.
   */
  private PutReply await(
      String machine, Target now, CompletableFuture<PutReply> reply, boolean hurried) {
    while (hurried && !scheduler.await(reply, STRAGGLER_POLL)) {
      if (stragglers.isLateOrStuck(machine)) {
        CompletableFuture<?> ping = peers.ping(now.address(machine));
        scheduler.await(CompletableFuture.anyOf(ping, reply), BankCalls.TRANSFER_TIMEOUT);
        if (!reply.isDone() && ping.state() == Future.State.SUCCESS) {
          return PutReply.newBuilder().setOutcome(PutOutcome.PUT_PENDING).build();
        }
      }
    }
    return scheduler.join(reply);
  }

  private PutReply send(String machine, Target now, Delivery delivery, boolean hurried) {
    var put = PutRequest.newBuilder().setFrees(frees).setQuick(hurried);
    delivery.uploads().forEach(upload -> put.addFiles(upload.file()));
    delivery
        .relays()
        .forEach(
            (relay, files) ->
                put.addRelaysBuilder()
                    .setMachine(relay.machine())
                    .setSpare(relay.spare())
                    .addAllFiles(files));
    try {
      return peers.put(now.address(machine), put, () -> false);
    } catch (Unavailable _) {
      return PutReply.getDefaultInstance();
    } finally {
      stragglers.answered(machine);
    }
  }

  private void settle(
      String machine, PutOutcome outcome, List<Upload> uploads, Target now, Set<String> failed) {
    switch (outcome) {
      case PUT_STORED -> uploads.forEach(upload -> upload.storedOn().add(machine));
      case PUT_PENDING -> uploads.forEach(upload -> upload.pending().add(machine));
      case PUT_DISK_FAILED -> full.add(machine);
      case PUT_UNANSWERED, UNRECOGNIZED -> {
        failed.add(machine);
        peers.suspect(now.address(machine));
      }
    }
  }

  /** Asks the machines that would get the pieces whether they have them from an earlier attempt. */
  private void findStored(List<Upload> uploads) {
    Target now = target.get();
    Map<String, List<Upload>> plan = new TreeMap<>();
    for (Upload upload : uploads) {
      targets(upload, now, Set.of())
          .forEach(name -> plan.computeIfAbsent(name, _ -> new ArrayList<>()).add(upload));
    }
    Map<String, CompletableFuture<List<PieceRef>>> held = new TreeMap<>();
    plan.forEach(
        (name, asked) ->
            held.put(name, scheduler.fork("held", () -> held(now.address(name), asked))));
    held.forEach(
        (name, answer) -> {
          List<PieceRef> refs = scheduler.join(answer);
          uploads.stream()
              .filter(upload -> refs.contains(upload.file().getRef()))
              .forEach(upload -> upload.storedOn().add(name));
        });
  }

  private List<PieceRef> held(String address, List<Upload> uploads) {
    var refs = PieceLists.refs(uploads.stream().map(upload -> upload.file().getRef()).toList());
    try {
      return peers.call(address, BankCalls.HELD, refs, BankCalls.TRANSFER_TIMEOUT).getPiecesList();
    } catch (Unavailable _) {
      return List.of();
    }
  }

  private synchronized void noteDetours(List<Upload> uploads, Placement placement) {
    for (Upload upload : uploads) {
      if (!placement.holders(upload.partition()).stream()
          .allMatch(holder -> upload.storedOn().contains(holder.getName()))) {
        detours.add(
            Detour.newBuilder()
                .setPartition(upload.partition())
                .setPiece(PieceLists.fingerprint(upload.file().getRef()))
                .addAllMachines(
                    upload.storedOn().stream().map(placement::indexOf).sorted().toList())
                .build());
      }
    }
  }
}
