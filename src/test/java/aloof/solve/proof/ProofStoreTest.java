package aloof.solve.proof;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import aloof.chore.Stage;
import aloof.index.store.IndexedNode;
import aloof.index.store.Shard;
import aloof.index.store.Shelf;
import aloof.model.Schema;
import aloof.proto.ProofReply;
import aloof.proto.ProofRequest;
import aloof.sim.SimProcess;
import aloof.sim.Simulation;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three nodes that hold the same partitions. All times are simulated. */
class ProofStoreTest implements ProofStore.Holders {
  private static final List<String> NODES = List.of("first", "second", "third");
  private static final List<Integer> PARTITIONS = IntStream.range(0, 64).boxed().toList();

  private record MapShelf(Map<String, ByteString> files) implements Shelf {
    @Override
    public Set<String> names() {
      return files.keySet();
    }

    @Override
    public Optional<ByteString> read(String name) {
      return Optional.ofNullable(files.get(name));
    }

    @Override
    public void replace(String name, ByteString bytes) {
      files.put(name, bytes);
    }

    @Override
    public void delete(String name) {
      files.remove(name);
    }
  }

  /** Holds one piece, whose first row is erased in place. */
  private static final class AfterErasure implements IndexedNode {
    @Override
    public Set<String> pieces() {
      return Set.of("piece");
    }

    @Override
    public Map<String, BitSet> erased() {
      return Map.of("piece", BitSet.valueOf(new long[] {1}));
    }

    @Override
    public List<List<Integer>> shards() {
      return List.of(PARTITIONS);
    }

    @Override
    public long revision(List<Integer> partitions) {
      return 0;
    }

    @Override
    public Schema schema() {
      return Schema.numbered(1, false);
    }

    @Override
    public Optional<Shard> newest(List<Integer> partitions) {
      return Optional.empty();
    }

    @Override
    public Stage stage() {
      return Stage.SOLVING;
    }

    @Override
    public boolean isLoading() {
      return false;
    }
  }

  private final SimProcess process = new Simulation(1).process("nodes");
  private final Map<String, MapShelf> shelves =
      Maps.toMap(NODES, _ -> new MapShelf(new HashMap<>()));
  private final Map<String, ProofStore> stores =
      Maps.toMap(NODES, node -> new ProofStore(node, shelves.get(node), this, process));
  private final Map<String, Duration> delays = new HashMap<>();
  private int calls;

  @Override
  public List<String> of(int partition) {
    return NODES;
  }

  @Override
  public CompletableFuture<ProofReply> call(String node, ProofRequest request) {
    calls++;
    return process.fork(
        "call",
        () -> {
          process.sleep(delays.getOrDefault(node, Duration.ZERO));
          return stores.get(node).handle(request);
        });
  }

  private void add(String node, int partition, int parts) {
    for (int row = 0; row < parts; row++) {
      stores
          .get(node)
          .file(partition)
          .add(
              new Part(
                  row + 1,
                  Part.Role.WITNESS,
                  new Part.PieceId("schema", "piece"),
                  row,
                  row,
                  partition));
    }
  }

  private Duration catchUp(String node) {
    long start = process.nanos();
    stores.get(node).catchUp(PARTITIONS);
    return Duration.ofNanos(process.nanos() - start);
  }

  @Test
  void callsGoByTheNodeAndNotByThePartition() {
    PARTITIONS.forEach(partition -> add("first", partition, 1));
    stores.get("first").save();
    assertEquals(4, calls);
    assertEquals(PARTITIONS.size(), shelves.get("first").names().size());
    NODES.forEach(node -> assertEquals(shelves.get("first"), shelves.get(node)));
    stores.get("first").catchUp(PARTITIONS);
    stores.get("first").save();
    assertEquals(6, calls);
  }

  @Test
  void aFileOverItsShareOfTheReplyComesInParts() {
    PARTITIONS.forEach(partition -> add("first", partition, partition == 7 ? 20_000 : 1));
    stores.get("first").save();
    assertEquals(6, calls);
    NODES.forEach(node -> assertEquals(shelves.get("first"), shelves.get(node)));
  }

  @Test
  void aNewerCopyDoesNotBringBackWhatWasJustErased() {
    add("first", 0, 3);
    stores.get("second").erase(new AfterErasure());
    stores.get("first").save();
    assertEquals(2, stores.get("second").file(0).update(table -> table).size());
    stores.get("first").erase(new AfterErasure());
    assertEquals(shelves.get("first"), shelves.get("second"));
  }

  @Test
  void oneSilentHolderHardlyDelaysANodeWithCopies() {
    PARTITIONS.forEach(partition -> add("first", partition, 1));
    stores.get("first").save();
    for (String silent : List.of("first", "second")) {
      delays.clear();
      delays.put(silent, Duration.ofMinutes(1));
      assertTrue(catchUp(silent.equals("first") ? "second" : "first").toMillis() < 100);
    }
  }

  @Test
  void aNodeWithoutACopyWaitsForTheOnlyHolderThatHasOne() {
    add("third", 0, 1);
    assertTrue(stores.get("third").file(0).save());
    delays.put("third", Duration.ofSeconds(2));
    stores.get("first").catchUp(PARTITIONS);
    assertEquals(shelves.get("third"), shelves.get("first"));
  }
}
