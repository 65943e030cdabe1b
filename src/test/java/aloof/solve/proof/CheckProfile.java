package aloof.solve.proof;

import aloof.index.search.Index;
import aloof.model.LiveRows;
import aloof.model.Schema;
import aloof.proto.Confirm;
import aloof.proto.Question;
import aloof.proto.TimeWindow;
import aloof.proto.Vouch;
import aloof.proto.Vouchers;
import aloof.solve.MemoryRows;
import aloof.solve.proof.Part.Role;
import aloof.task.Scheduler;
import aloof.task.ThreadScheduler;
import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Counts what one check of the proofs costs 496 nodes in 50 banks, with made-up proofs. Arguments:
 * a folder, and "night" or "day", which leave the banks' pages there. "hub" then takes only the
 * hub's part, in a JVM that can have a coordinator's flags.
 */
public final class CheckProfile {
  private static final int K = 50;
  private static final int PROOFS = Integer.getInteger("proofs", 120_000);
  private static final int GROUPS = Integer.getInteger("groups", 2_000);
  private static final int CITERS_A_PROOF = Integer.getInteger("citers", 20);
  private static final int CROWD = Integer.getInteger("crowd", 2_000);
  private static final int PARTITIONS = 5;
  private static final int ROWS = 4_000;
  private static final int NODES = 496;
  private static final int[] BANKS =
      IntStream.concat(
              IntStream.of(221, 40, 20, 13, 10, 8, 7, 6, 6, 5),
              IntStream.generate(() -> 4).limit(40))
          .toArray();
  private static final Schema SCHEMA = Schema.numbered(1, false);
  private static final ThreadMXBean THREAD = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Scheduler scheduler = new ThreadScheduler(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Integer, List<LiveRows>> pieces = new HashMap<>();
  private final List<Part.PieceId> ids = new ArrayList<>();
  private final List<ProofStore> stores = new ArrayList<>();
  private long cpu;
  private long allocated;

  private CheckProfile() {}

  public static void main(String[] args) throws IOException {
    var profile = new CheckProfile();
    Path folder = Files.createDirectories(Path.of(args[0]));
    if (args[1].equals("hub")) {
      for (int night = 0; night < 3; night++) {
        var _ = profile.hub(folder);
        System.out.printf(
            "  so far: collecting %d ms, the heap's peak %d MB%n",
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum(),
            ManagementFactory.getMemoryPoolMXBeans().stream()
                    .filter(pool -> pool.getType() == MemoryType.HEAP)
                    .mapToLong(pool -> pool.getPeakUsage().getUsed())
                    .sum()
                >> 20);
      }
    } else {
      profile.check(folder, args[1].equals("day"));
    }
  }

  private void check(Path folder, boolean day) throws IOException {
    List<ShardProofs> nodes = nodes(day);
    long bytes = 0;
    List<byte[]> counts = new ArrayList<>();
    start();
    for (ShardProofs node : nodes) {
      counts.add(node.vouch(Vouch.getDefaultInstance()).toByteArray());
      bytes += counts.getLast().length;
    }
    stop("a node counts", bytes, NODES);
    for (int bank = 0, first = 0; bank < BANKS.length; first += BANKS[bank++]) {
      start();
      byte[] page = tree(counts.subList(first, first + BANKS[bank]));
      if (bank == 0 || bank == BANKS.length - 1) {
        stop("all forks of " + BANKS[bank] + " add up", page.length, 1);
      }
      Files.write(folder.resolve("bank-" + bank), page);
    }
    List<byte[]> confirms = hub(folder);
    for (int bank = 0, first = 0; bank < BANKS.length; first += BANKS[bank++]) {
      start();
      for (ShardProofs node : nodes.subList(first, first + BANKS[bank])) {
        node.confirm(Confirm.parseFrom(confirms.get(bank)));
      }
      if (bank == 0 || bank == BANKS.length - 1) {
        stop(
            "a node of " + BANKS[bank] + " confirms",
            (long) BANKS[bank] * confirms.get(bank).length,
            BANKS[bank]);
      }
    }
  }

  /** The same branches as a spread's. */
  private static byte[] tree(List<byte[]> span) throws IOException {
    if (span.size() == 1) {
      return span.getFirst();
    }
    List<Vouchers> parts = Lists.newArrayList(Vouchers.parseFrom(span.getFirst()));
    for (int at = 1, width = 1; at < span.size(); at += width) {
      width = at == 4 * width ? at : width;
      parts.add(Vouchers.parseFrom(tree(span.subList(at, Math.min(span.size(), at + width)))));
    }
    return WitnessCounts.sum(parts, K).toByteArray();
  }

  private List<byte[]> hub(Path folder) throws IOException {
    start();
    long bytes = 0;
    List<Vouchers> byBank = new ArrayList<>();
    for (int bank = 0; bank < BANKS.length; bank++) {
      byte[] page = Files.readAllBytes(folder.resolve("bank-" + bank));
      bytes += page.length;
      byBank.add(Vouchers.parseFrom(page));
    }
    var proven = new Confirmations(WitnessCounts.sum(byBank, K), K);
    stop("the hub adds up", bytes, 1);
    start();
    List<Confirm> confirms =
        byBank.stream().map(page -> proven.of(page).setLast(true).build()).toList();
    List<byte[]> sent = confirms.stream().map(Confirm::toByteArray).toList();
    stop("the hub confirms", sent.stream().mapToLong(page -> page.length).sum(), 1);
    return sent;
  }

  /** All have the same rows, of which a thirtieth have died, and proofs of their own. */
  private List<ShardProofs> nodes(boolean day) {
    for (int p = 0; p < PARTITIONS; p++) {
      long[] rows = LongStream.range((long) p * ROWS, (p + 1L) * ROWS).toArray();
      var dead = new BitSet();
      dead.set(0, ROWS / 30);
      ids.add(new Part.PieceId(SCHEMA.digest(), "piece " + p));
      var piece = MemoryRows.of(ids.get(p).name(), 1, rows, random.doubles(ROWS).toArray());
      pieces.put(p, List.of(new LiveRows(piece, dead)));
    }
    IntStream.range(0, NODES).forEach(_ -> stores.add(ProofStore.inMemory(scheduler)));
    var handles = new Handles(scheduler);
    for (int proof = 0; proof < PROOFS; proof++) {
      make(handles.of(proof), proof < GROUPS);
      // Parts that wait for their table take twice the heap.
      for (int p = 0; p < NODES * PARTITIONS && proof % 20_000 == 0; p++) {
        var _ = stores.get(p / PARTITIONS).file(p % PARTITIONS).update(table -> table);
      }
    }
    Index index =
        Index.build(
            SCHEMA.scales(), pieces.values().stream().flatMap(List::stream).toList(), scheduler);
    var question = Question.newBuilder().setNeighbors(K).setSnapshot(1);
    if (day) {
      question.setWindow(TimeWindow.newBuilder().setSince(0).setUntil(1));
    }
    return stores.stream()
        .map(store -> new ShardProofs(question.build(), SCHEMA, pieces, index, store, scheduler))
        .toList();
  }

  private void make(long handle, boolean group) {
    double least = 100 + 50 * random.nextDouble();
    double[] rings =
        IntStream.range(0, 8).mapToDouble(ring -> Rings.up(least + 10 * ring, 8)).toArray();
    int node = random.nextInt(NODES);
    int row = random.nextInt(PARTITIONS * ROWS);
    add(node, row, handle, Role.CENTER, 0);
    for (int ring = 0; ring < rings.length && !group; ring++) {
      add(node, row, handle, Role.RING, rings[ring]);
    }
    // The last ring of one proof in ten reaches into a crowd.
    int witnesses = 2 * K + (!group && random.nextInt(10) == 0 ? CROWD : 0);
    for (int part = 0; part < witnesses + CITERS_A_PROOF; part++) {
      int ring = part < K ? 6 * part / K : part < 3 * K / 2 ? 6 : 7;
      Role role = part >= witnesses ? Role.CITER : group ? Role.MEMBER : Role.WITNESS;
      add(
          random.nextInt(NODES),
          random.nextInt(PARTITIONS * ROWS),
          handle,
          role,
          role == Role.WITNESS ? Rings.label(ring) : rings[ring]);
    }
  }

  private void add(int node, int row, long handle, Role role, double value) {
    int p = row / ROWS;
    stores
        .get(node)
        .file(p)
        .add(new Part(handle, role, ids.get(p), row % ROWS, 0, Double.doubleToLongBits(value)));
  }

  private void start() {
    cpu = THREAD.getCurrentThreadCpuTime();
    allocated = THREAD.getCurrentThreadAllocatedBytes();
  }

  private void stop(String step, long bytes, int machines) {
    System.out.printf(
        "%s: %.1f ms, %.2f MB allocated, %.3f MB of messages%n",
        step,
        (THREAD.getCurrentThreadCpuTime() - cpu) / 1e6 / machines,
        (THREAD.getCurrentThreadAllocatedBytes() - allocated) / 1e6 / machines,
        bytes / 1e6 / machines);
  }
}
