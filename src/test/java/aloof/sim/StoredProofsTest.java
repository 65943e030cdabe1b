package aloof.sim;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.proto.BankRequest;
import aloof.proto.FromBank;
import aloof.proto.Points;
import aloof.proto.Question;
import aloof.proto.RunRecord;
import aloof.proto.ToBank;
import aloof.sim.Change.Row;
import aloof.solve.Replies;
import aloof.solve.bank.DisclosureLog;
import aloof.storage.piece.Batch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Proofs in the nodes' index folders, with the real stores on simulated disks. Each bank holds too
 * few of each group to settle it alone. The simulation compares every list with brute force.
 */
class StoredProofsTest {
  private static final int BANKS = 3;
  private static final int K = 10;
  private static final int GROUPS = 8;
  private static final int MEMBERS_A_BANK = 5;
  private static final int FEATURES = 5;
  private static final long FIRST_MEMBER = 1_000_000;
  private static final String PROOFS = "proofs.";
  private static final Question NIGHTLY =
      Question.newBuilder().setTop(5).setNeighbors(K).setMethod(Question.Method.LADDER).build();

  private final Simulation sim = new Simulation(1);
  private final Trial trial =
      new Trial(
          sim,
          new Plan(
              List.of(3, 2, 1),
              Collections.nCopies(BANKS, 200),
              Schema.numbered(FEATURES, false),
              Shape.CLUSTERS,
              0,
              OptionalLong.empty()));
  private final List<Host> nodes =
      trial.world.sites.stream().flatMap(site -> site.hosts.stream()).toList();

  private record Member(int bank, int group, Row row) {}

  private final List<Member> members = new ArrayList<>();

  @BeforeEach
  void proveTheGroups() {
    addGroups(1);
    loadOrdinaryRecords(200);
    change(false, _ -> true);
    assertTrue(membersThatLeave().size() >= GROUPS);
    // A group's outermost members join its proof in the next run.
    assertEquals(Set.of(), membersThatLeave());
    idle();
    assertEquals(members, witnesses());
  }

  private void addGroups(long seed) {
    // Not the simulation's dice, which any change of the protocol deals anew.
    Random random = new Random(seed);
    for (int group = 0; group < GROUPS; group++) {
      double[] center = random.doubles(FEATURES, -3000, 3000).toArray();
      for (int m = 0; m < BANKS * MEMBERS_A_BANK; m++) {
        double[] values =
            Arrays.stream(center).map(x -> x + 1e-3 * random.nextGaussian()).toArray();
        RecordId id = RecordId.of(FIRST_MEMBER + members.size());
        members.add(new Member(m % BANKS, group, new Row(id, values, Batch.NO_TIME)));
      }
    }
  }

  private void perform(Runnable script) {
    trial.finish("the script", List.of(trial.fork(script)));
  }

  private void loadOrdinaryRecords(int each) {
    trial.loaders.forEach(loader -> perform(() -> loader.store(loader.load(each))));
  }

  private void change(boolean deletion, Predicate<Member> which) {
    for (int bank = 0; bank < BANKS; bank++) {
      int own = bank;
      Loader loader = trial.loaders.get(bank);
      List<Row> rows =
          members.stream()
              .filter(member -> member.bank == own && which.test(member))
              .map(Member::row)
              .map(row -> deletion ? new Row(row.id(), new double[0], row.time()) : row)
              .toList();
      perform(() -> loader.store(loader.change(deletion, rows)));
    }
  }

  private int placeInGroup(Member member) {
    return members.indexOf(member) % (BANKS * MEMBERS_A_BANK);
  }

  /** One of each group in each bank, which leaves more than k. */
  private boolean isSpare(Member member) {
    return placeInGroup(member) < BANKS;
  }

  /** Long enough for a rebuild that waits for calm. */
  private void idle() {
    sim.runFor(Duration.ofMinutes(2));
  }

  private void restart() {
    restart((_, _) -> {});
  }

  /** Does something to each file of proofs while its node is down. */
  private void restart(BiConsumer<Host, String> harm) {
    nodes.forEach(Host::cutPower);
    for (Host node : nodes) {
      node.indexDisk.names().stream()
          .filter(name -> name.startsWith(PROOFS))
          .forEach(name -> harm.accept(node, name));
    }
    nodes.forEach(Host::start);

    trial.world.sites.forEach(site -> perform(() -> trial.awaitWhole(site)));
    sim.runFor(Duration.ofSeconds(10));
  }

  private void compact() {
    retireSnapshots();
    compactNow();
  }

  private void retireSnapshots() {
    for (long snapshot : trial.referee.snapshots()) {
      perform(() -> trial.analyst.client().retire(snapshot));
    }
    idle();
  }

  private void compactNow() {
    for (Loader loader : trial.loaders) {
      perform(
          () ->
              assertTrue(loader.attempt(Loader.PATIENCE, Loader::endUndoAndCompact).orElseThrow()));
    }
  }

  /** Runs the nightly question, and reads the banks' disclosure logs. */
  private Set<Long> membersThatLeave() {
    RunRecord run = trial.checkRunEnds(NIGHTLY);
    assertEquals(RunRecord.Status.COMMITTED, run.getStatus());
    return trial.world.sites.stream()
        .flatMap(site -> site.gateways.values().stream())
        .flatMap(gateway -> gateway.privacy().limits().ids(run.getQuestion().getRun()).stream())
        .map(RecordId::asLong)
        .filter(id -> id >= FIRST_MEMBER && id < FIRST_MEMBER + members.size())
        .collect(Collectors.toSet());
  }

  @Test
  void provisionalRunsDoNotAgeTheProofsThatNeedTheAbsentBank() {
    Question partial = NIGHTLY.toBuilder().addWithout(trial.world.sites.getLast().name).build();
    for (int night = 0; night < 12; night++) {
      loadOrdinaryRecords(1);
      assertEquals(RunRecord.Status.PROVISIONAL, trial.checkRunEnds(partial).getStatus());
    }
    assertEquals(Set.of(), membersThatLeave());
  }

  /** Each build of an index names its files anew. */
  private Set<String> blockFiles() {
    Set<String> names =
        nodes.stream()
            .flatMap(node -> node.indexDisk.names().stream())
            .filter(name -> name.endsWith(".blocks"))
            .collect(Collectors.toSet());
    assertNotEquals(Set.of(), names);
    return names;
  }

  /** A proof names a witness by its piece, so it has to follow one that moves. */
  private Set<String> piecesWith(Member member) {
    long value = Double.doubleToLongBits(member.row.values()[0]);
    return nodes.stream()
        .flatMap(node -> node.disk.image().entrySet().stream())
        .filter(file -> holds(file.getValue().toByteArray(), value))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private static boolean holds(byte[] file, long bits) {
    return Bytes.indexOf(file, Longs.toByteArray(Long.reverseBytes(bits))) >= 0;
  }

  /** The members whose digest of their values is in any file of an index folder. */
  private List<Member> witnesses() {
    List<byte[]> files =
        nodes.stream()
            .flatMap(node -> node.indexDisk.image().values().stream())
            .map(ByteString::toByteArray)
            .toList();
    return members.stream()
        .filter(
            member -> {
              long print =
                  DisclosureLog.Candidate.of(member.row.id(), member.row.values()).fingerprint();
              return files.stream().anyMatch(file -> holds(file, print));
            })
        .toList();
  }

  /** One of these groups lies so near an old one that its members look lone at home. */
  @Test
  void everyMemberOfATightGroupIsProven() {
    List<Member> proven = List.copyOf(members);
    addGroups(6);
    change(false, member -> !proven.contains(member));
    var _ = membersThatLeave();
    assertEquals(Set.of(), membersThatLeave());
  }

  @Test
  void proofsOutlastTheLossOfAnyOneNodesCopies() {
    for (Host lost : trial.world.sites.getFirst().hosts) {
      restart(
          (node, file) -> {
            if (node.equals(lost)) {
              node.indexDisk.lose(file);
            }
          });
      assertEquals(Set.of(), membersThatLeave());
      idle();
      assertEquals(members, witnesses());
    }
  }

  @Test
  void aStandInHasTheProofs() {
    // Only k + 2 are left of each group, so no partition's witnesses can be spared.
    change(true, this::isSpare);
    trial.world.sites.getFirst().hosts.getLast().cutPower();
    idle();
    assertEquals(Set.of(), membersThatLeave());
  }

  @Test
  void theLastListsCandidatesAreRecalledAfterARestart() {
    restart();
    assertTrue(hintsThatLeave() >= NIGHTLY.getTop());
    restart((node, file) -> node.indexDisk.lose(file));
    assertEquals(0, hintsThatLeave());
  }

  private int hintsThatLeave() {
    var hints = new Replies.Recalled();
    Map<Long, BankRequest> bySerial = new HashMap<>();
    trial.world.taps.add(
        new World.Tap() {
          @Override
          public void entering(World.Site site, ToBank message) {
            bySerial.put(message.getSolve().getSerial(), message.getSolve());
          }

          @Override
          public void leaving(World.Site site, FromBank message, Points sealed) {
            if (message.hasSolved()) {
              hints.accept(bySerial.get(message.getSolved().getSerial()), message.getSolved());
            }
          }
        });
    assertEquals(RunRecord.Status.COMMITTED, trial.checkRunEnds(NIGHTLY).getStatus());
    return hints.take();
  }

  @Test
  void proofsOutlastARestart() {
    restart();
    assertEquals(Set.of(), membersThatLeave());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void proofsOutlastARebuildInTheBackground(boolean restarts) {
    Set<String> before = blockFiles();
    // Enough to reach every partition.
    loadOrdinaryRecords(250);
    idle();
    assertEquals(Set.of(), Sets.intersection(before, blockFiles()));
    if (restarts) {
      restart();
    }
    assertEquals(Set.of(), membersThatLeave());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void proofsOutlastACompaction(boolean restarts) {
    Map<Member, Set<String>> before = Maps.toMap(members, this::piecesWith);
    assertFalse(before.containsValue(Set.of()));
    change(true, this::isSpare);
    compact();
    Map<Integer, Long> unmoved =
        members.stream()
            .filter(member -> !Collections.disjoint(before.get(member), piecesWith(member)))
            .collect(Collectors.groupingBy(Member::group, Collectors.counting()));
    assertTrue(
        IntStream.range(0, GROUPS).anyMatch(group -> unmoved.getOrDefault(group, 0L) <= K),
        "no group needs a witness that has moved");
    if (restarts) {
      restart();
    }
    assertEquals(Set.of(), membersThatLeave());
  }

  /** The rebuild gives way to the run, so the index is dropped. */
  @Test
  void proofsOutlastACompactionRightAfterARun() {
    change(true, this::isSpare);
    retireSnapshots();
    assertEquals(Set.of(), membersThatLeave());
    compactNow();
    assertTrue(witnesses().stream().noneMatch(this::isSpare));
    idle();
    assertEquals(Set.of(), membersThatLeave());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasedWitnessIsInNoFileOnceTheCompactionHasEnded(boolean inPlace) {
    if (inPlace) {
      compact();
    }
    change(true, this::isSpare);
    compact();
    assertEquals(members.stream().filter(member -> !isSpare(member)).toList(), witnesses());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedOrMissingFileCostsOneRunItsProofs(boolean missing) {
    restart(
        (node, file) -> {
          if (missing) {
            node.indexDisk.lose(file);
          } else {
            node.indexDisk.flipBit(file);
          }
        });
    assertNotEquals(Set.of(), membersThatLeave());
    idle();
    restart();
    assertEquals(Set.of(), membersThatLeave());
  }

  @Test
  void theDeadWitnessesOfAnOlderFolderDoNotCount() {
    Map<String, Map<String, ByteString>> older = new TreeMap<>();
    nodes.forEach(node -> older.put(node.name, node.indexDisk.image()));
    change(true, member -> member.group == 0 && placeInGroup(member) >= K);
    idle();
    restart((node, _) -> node.indexDisk.restore(older.get(node.name)));
    Set<Long> left = membersThatLeave();
    assertFalse(left.isEmpty());
    assertTrue(IntStream.range(0, K).mapToObj(m -> FIRST_MEMBER + m).toList().containsAll(left));
  }
}
