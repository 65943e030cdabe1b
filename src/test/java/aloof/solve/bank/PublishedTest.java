package aloof.solve.bank;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.RecordId;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.EntryMessage;
import aloof.proto.Question;
import aloof.proto.ShardReply;
import aloof.proto.ShardRequest;
import aloof.solve.protocol.Bounded;
import aloof.solve.protocol.Candidates;
import aloof.solve.protocol.RunScheduler;
import aloof.task.ThreadScheduler;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A candidate that counted twice as a neighbor could settle an outlier. Few seeds get there. */
class PublishedTest {
  private static final class NoMachines implements Machines {
    @Override
    public long position(long snapshot) {
      return snapshot;
    }

    @Override
    public int partitions() {
      return 0;
    }

    @Override
    public List<String> holders(int partition) {
      return List.of();
    }

    @Override
    public boolean isUp(String node) {
      return false;
    }

    @Override
    public CompletableFuture<ShardReply> call(String node, ShardRequest request) {
      return CompletableFuture.failedFuture(new Unavailable("There is no node."));
    }
  }

  @AutoClose private final ThreadScheduler threads = new ThreadScheduler(1);

  private final Published published = new Published(view(1, 2));

  /** At 0, with its neighbors at home 10 away. */
  private final Contender record = new Contender(new Bounded(RecordId.of(1), new double[1], 20));

  PublishedTest() {
    record.home = new double[] {100, 100};
    published.follow(1);
  }

  private BankView view(int features, int neighbors) {
    return BankView.of(
        "bank",
        Schema.numbered(features, false),
        Question.newBuilder().setNeighbors(neighbors).build(),
        new NoMachines(),
        new RunScheduler(threads));
  }

  /** Its verdict is too high to bound anything. */
  private void show(long hub, long handle, double place) {
    published.add(new Published.Shown(hub, handle, new double[] {place}, 1000));
    published.meet(List.of(record));
  }

  @Test
  void aCandidateThatIsShownAgainCountsOnce() {
    show(1, 7, 1);
    show(1, 7, 1);
    assertEquals(11, record.bound);
    show(1, 8, 1);
    assertEquals(2, record.bound);
  }

  @Test
  void soDoesOneThatAnotherHubShowsUnderAnotherName() {
    show(1, 7, 1);
    published.follow(2);
    show(2, 9, 1);
    // The first hub's last message is late.
    show(1, 8, 1);
    assertArrayEquals(new double[] {1}, record.foreign);
    assertEquals(11, record.bound);
  }

  @Test
  void theBanksOwnCandidateIsNoFurtherNeighbor() {
    show(1, 0, 1);
    assertEquals(20, record.bound);
  }

  @Test
  void aRecordMeetsAndCitesTheNewestOnceTheOldestAreDropped() {
    // The wider they are, the shorter a window.
    int features = 1024;
    BankView view = view(features, 1);
    view.cutoff().raise(EntryMessage.newBuilder().setScore(5).build());
    Published wide = new Published(view);
    wide.follow(1);
    DoubleFunction<double[]> at = first -> Arrays.copyOf(new double[] {first}, features);
    wide.add(new Published.Shown(1, 11, at.apply(1), 50));
    double[] far = at.apply(100);
    for (int c = 0; c < Candidates.window(features) + 300; c++) {
      wide.add(new Published.Shown(1, 100 + c, far, 50));
      wide.catchUp();
    }
    wide.add(new Published.Shown(1, 33, at.apply(2), 50));
    var open = new Contender(new Bounded(RecordId.of(1), at.apply(0), 10));
    wide.meet(List.of(open));
    assertEquals(2, open.bound, 1e-9);
    assertEquals(List.of(33L), wide.cite(List.of(open)).getFirst().getHandlesList());
  }
}
