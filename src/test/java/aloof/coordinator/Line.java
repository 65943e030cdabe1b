package aloof.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.gateway.ConsortiumClient;
import aloof.server.setup.ClusterFolder;
import aloof.storage.load.BankClient;
import aloof.storage.load.Load;
import aloof.storage.piece.Batch;
import aloof.testing.Result;
import aloof.testing.TestCluster;
import com.google.common.collect.ObjectArrays;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * 101 records on a line, record i at distance i from the first, in bank i mod 3. A wrong score for
 * id 0 names its fault: 1225, it counted itself; 950, a bank counted twice; 1925, a bank missing.
 */
public final class Line {
  static final String HEAD = "0:1275 100:1275 1:1226 99:1226 2:1179 98:1179";
  private static final int FEATURES = 40;

  private final TestCluster cluster;
  private final ClusterFolder folder;

  public Line(TestCluster cluster) {
    this.cluster = cluster;
    this.folder = cluster.folder();
  }

  ConsortiumClient operator() {
    return new ConsortiumClient(folder.operator(), folder.coordinators(), folder.scheduler())
        .withPatience(Duration.ofMinutes(2));
  }

  /** Leaves exactly the line in the banks, with an offset added to every feature. */
  public void reset(double offset) {
    for (int bank = 0; bank < 3; bank++) {
      delete(bank, LongStream.rangeClosed(101, 200).toArray());
      int own = bank;
      long[] ids = LongStream.rangeClosed(0, 100).filter(id -> id % 3 == own).toArray();
      put(bank, offset, id -> id, ids);
    }
  }

  /** Stores records in bank 0, 1 or 2, each at its place on the line. */
  public void put(int bank, double offset, LongToDoubleFunction place, long... ids) {
    double[] values = new double[ids.length * FEATURES];
    Arrays.fill(values, offset);
    for (int row = 0; row < ids.length; row++) {
      values[row * FEATURES] += place.applyAsDouble(ids[row]);
    }
    commit(client(bank).load(UUID.randomUUID().toString()), Batch.of(ids, values));
  }

  public void delete(int bank, long... ids) {
    commit(client(bank).delete(UUID.randomUUID().toString()), Batch.ofIds(ids));
  }

  private static void commit(Load load, Batch batch) {
    try (load) {
      load.add(batch);
      load.commit();
    }
  }

  private BankClient client(int bank) {
    String name = "bank-0" + (bank + 1);
    return new BankClient(folder.gateways(name), folder.bank(name), folder.scheduler());
  }

  /** Runs {@code aloof run --json}, which must commit. */
  public JsonNode run(Object... options) {
    Object[] run = {"run", "--json"};
    return cluster.run(ObjectArrays.concat(run, options, Object.class)).ok().json();
  }

  /** The first entries as "id:score", without the ".0" of a whole score. */
  public static String head(JsonNode run, int entries) {
    assertEquals("committed", run.get("status").stringValue());
    return run.get("outliers")
        .valueStream()
        .limit(entries)
        .map(line -> line.get("id").stringValue() + ":" + line.get("score").doubleValue())
        .map(text -> text.replaceFirst("\\.0$", ""))
        .collect(Collectors.joining(" "));
  }

  /** Asserts that a run ended without a list while it waited for one bank. */
  public static JsonNode incomplete(Result result, String bank) {
    JsonNode run = result.exits(3).json();
    assertEquals("incomplete", run.get("status").stringValue());
    assertEquals("[\"" + bank + "\"]", run.get("waitingFor").toString());
    assertTrue(run.get("reason").stringValue().contains(bank), run::toString);
    assertFalse(run.has("outliers"));
    return run;
  }
}
