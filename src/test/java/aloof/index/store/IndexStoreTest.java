package aloof.index.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.model.Rows;
import aloof.solve.MemoryRows;
import aloof.synthetic.Generator;
import aloof.synthetic.Workload;
import aloof.task.ThreadScheduler;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class IndexStoreTest {
  private static final int ROWS = 4000;

  private final ThreadScheduler scheduler = new ThreadScheduler(2);
  private final IndexStore store = IndexStore.inMemory(scheduler);
  private final AtomicInteger builds = new AtomicInteger();

  @AfterEach
  void stop() {
    scheduler.close();
  }

  @Test
  void aColdRunUsesOnlyWhatWasBuiltSinceItBegan() {
    open(2, true);
    open(1, true);
    open(3, false);
    assertEquals(1, builds.get());
    open(4, true);
    open(4, true);
    assertEquals(2, builds.get());
  }

  private void open(long run, boolean cold) {
    float[] values = new float[ROWS * Generator.FEATURES];
    new Generator(Workload.named("cards"), 1, ROWS, 1, false).fill(0, 0, ROWS, values);
    long[] ids = LongStream.range(0, ROWS).toArray();
    Rows rows = new Watched(new MemoryRows("only", Generator.FEATURES, ids, values, null));
    List<LiveRows> pieces = List.of(new LiveRows(rows, new BitSet()));
    Shard shard = new Shard(List.of(0), 1, pieces, Generator.SCHEMA.scales());
    assertEquals(ROWS, store.open(shard, run, cold).records());
  }

  private final class Watched implements Rows {
    private final Rows rows;

    Watched(Rows rows) {
      this.rows = rows;
    }

    @Override
    public String name() {
      return rows.name();
    }

    @Override
    public int count() {
      return rows.count();
    }

    @Override
    public boolean wide() {
      return false;
    }

    @Override
    public void read(int from, int count, float[] into) {
      if (from == 0 && count == CHUNK) {
        builds.incrementAndGet();
      }
      rows.read(from, count, into);
    }

    @Override
    public void read(int from, int count, double[] into) {
      rows.read(from, count, into);
    }

    @Override
    public RecordId id(int row) {
      return rows.id(row);
    }

    @Override
    public int find(RecordId id) {
      return rows.find(id);
    }
  }
}
