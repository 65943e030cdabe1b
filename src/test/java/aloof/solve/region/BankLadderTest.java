package aloof.solve.region;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.proto.ShardRoster;
import aloof.solve.plan.MeasuredPlanner;
import aloof.solve.plan.Prices;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Codec;
import aloof.solve.protocol.Cutoff;
import aloof.task.ThreadScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/** A record's one value is the distance at which any deeper search finds its one neighbor. */
class BankLadderTest implements Sections {
  private final List<Double> searchedExactly = new ArrayList<>();

  @Override
  public int count() {
    return 1;
  }

  @Override
  public List<ShardReply> ask(IntPredicate chosen, ShardRequest.Builder step) {
    boolean exact = step.getSearch().getKind().getCells() == 0;
    List<Double> values =
        Codec.queries(step.getSearch()).stream().map(query -> query.point()[0]).toList();
    if (exact) {
      searchedExactly.addAll(values);
    }
    List<double[]> lists = values.stream().map(value -> new double[] {0, value * value}).toList();
    return List.of(ShardReply.newBuilder().setDistances(Codec.distances(lists, exact)).build());
  }

  private BankLadder ladder(long records, double floor) {
    var scheduler = new ThreadScheduler(1);
    var roster =
        ShardRoster.newBuilder().addMembers(ShardRoster.Member.newBuilder().setRecords(records));
    var order =
        ShardRequest.newBuilder().setQuestion(Question.newBuilder().setNeighbors(1).setAside(true));
    var proofs =
        new HomeProofs(new Peers(order.build(), null, new Cutoff(), scheduler), 1, scheduler);
    return new BankLadder(
        0,
        new BankSearch(this, 1, 1, new Prices()),
        null,
        proofs,
        roster.build(),
        1,
        new JudgedCandidates(null, 1, null, true, scheduler),
        new MeasuredPlanner(),
        floor,
        floor,
        false,
        record -> record.bound >= floor);
  }

  private static OpenRecord record(double probed, double deeper) {
    return new OpenRecord(new Bounded(null, new double[] {deeper}, probed));
  }

  @Test
  void onlyARecordThatOneMoreGainWouldSettleIsSearchedExactly() {
    ladder(100_000_000, 100).deepen(List.of(record(110, 104), record(110, 106), record(110, 99)));
    assertEquals(List.of(104.0), searchedExactly);
  }

  @Test
  void aSmallNodeSearchesExactlyAtOnce() {
    ladder(100_000, 100).deepen(List.of(record(110, 106), record(110, 99)));
    assertEquals(List.of(106.0, 99.0), searchedExactly);
  }

  @Test
  void aRisingFloorBringsReadyRecordsTheirExactSearchOnce() {
    List<OpenRecord> records = new ArrayList<>();
    while (records.size() < 64) {
      records.add(record(110, 106));
    }
    ladder(100_000_000, 100).deepen(records);
    records.forEach(record -> record.ready = true);
    ladder(100_000_000, 105).deepen(records.subList(0, 3));
    assertEquals(0, searchedExactly.size());
    ladder(100_000_000, 105).deepen(records);
    ladder(100_000_000, 105).deepen(records);
    assertEquals(64, searchedExactly.size());
  }
}
