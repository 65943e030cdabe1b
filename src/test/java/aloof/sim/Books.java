package aloof.sim;

import aloof.model.RecordId;
import aloof.proto.CatalogCommand;
import aloof.proto.CatalogResult;
import aloof.proto.LoadReceipt;
import aloof.sim.Change.Row;
import aloof.sim.World.Site;
import aloof.storage.piece.PieceName;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * What one bank must hold at each position. The rows are those that clients meant to store. Only
 * the order of changes is read from the bank's log, so that a lost reply leaves nothing in doubt.
 */
final class Books {
  private final Simulation sim;
  private final World world;
  private final Site site;
  private final Map<String, Change> intended = new HashMap<>();
  private final Map<String, LoadReceipt> receipts = new HashMap<>();
  private final Map<String, Long> positionAtIntent = new HashMap<>();
  private final List<Consumer<Map<RecordId, Row>>> steps = new ArrayList<>();
  private final Set<String> listedFiles = new TreeSet<>();
  private final Set<Long> pins = new TreeSet<>();
  private long keepMillis;
  private long acknowledged;

  Books(World world, Site site) {
    this.sim = world.sim;
    this.world = world;
    this.site = site;
    site.group.observe(this::applied);
  }

  /** Only an intended change may ever commit. */
  void intend(Change change) {
    intended.put(change.key(), change);
    positionAtIntent.put(change.key(), position());
  }

  void acknowledge(Change change, LoadReceipt receipt) {
    sim.check(
        receipt.equals(receipts.get(change.key())),
        "%s was acknowledged with %s, but the catalog committed %s",
        change.key(),
        receipt,
        receipts.get(change.key()));
    acknowledge(receipt.getPosition());
  }

  void acknowledge(long position) {
    sim.check(
        position <= position(), "%s acknowledged the future position %d", site.name, position);
    acknowledged = Math.max(acknowledged, position);
  }

  boolean committed(Change change) {
    return receipts.containsKey(change.key());
  }

  /** The highest position that a client has been told of. */
  long acknowledged() {
    return acknowledged;
  }

  long position() {
    return steps.size();
  }

  Map<RecordId, Row> rowsAt(long position) {
    sim.check(position <= position(), "%s has no position %d", site.name, position);
    Map<RecordId, Row> rows = new LinkedHashMap<>();
    steps.subList(0, (int) position).forEach(step -> step.accept(rows));
    return rows;
  }

  /** The committed pieces that lack their full number of sound, durable copies on the disks. */
  List<String> shortOfCopies() {
    int full = Math.min(3, site.hosts.size());
    return listedFiles.stream()
        .filter(
            file ->
                site.hosts.stream()
                        .filter(host -> host.disk.holdsDurably(file) && !host.disk.damaged(file))
                        .count()
                    < full)
        .toList();
  }

  private void applied(String machine, ByteString bytes, ByteString reply) throws IOException {
    if (!machine.equals("catalog")) {
      return;
    }
    CatalogCommand command = CatalogCommand.parseFrom(bytes);
    CatalogResult result = CatalogResult.parseFrom(reply);
    if (command.hasCommit()) {
      commit(command.getCommit(), result.getReceipt());
    } else if (command.hasSwap()) {
      sim.mark("compaction");
      command.getSwap().getInputsList().forEach(p -> listedFiles.remove(PieceName.of(p).file()));
      checkDurable(command.getSwap().getWritten());
    } else if (command.hasExpire() && result.getPosition() > position()) {
      expire(result.getPosition(), command.getExpire().getBeforeMillis());
    } else if (command.hasKeepMillis()) {
      keepMillis = command.getKeepMillis();
    } else if (command.hasPinSnapshot() && pins.add(command.getPinSnapshot()) && keepMillis > 0) {
      expire(result.getPosition(), command.getTimeMillis() - keepMillis);
    }
  }

  private void expire(long position, long before) {
    sim.mark("expiry");
    append(position, rows -> rows.values().removeIf(row -> row.time() < before));
  }

  private void commit(CatalogCommand.Commit commit, LoadReceipt receipt) {
    String key = receipt.getKey();
    LoadReceipt first = receipts.putIfAbsent(key, receipt);
    if (first != null) {
      sim.mark("load committed twice");
      sim.check(first.equals(receipt), "%s was applied twice", key);
      return;
    }
    Change change = intended.get(key);
    sim.check(change != null, "%s committed, though it was bad or aborted", key);
    sim.note(key + " commits at position " + receipt.getPosition());
    checkDurable(commit.getWritten());
    // A receipt's counts are exact unless another change overtook the load.
    if (positionAtIntent.get(key) == position()) {
      var stored = rowsAt(position());
      long met = change.rows().stream().map(Row::id).distinct().filter(stored::containsKey).count();
      sim.check(receipt.getReplaced() == met, "%s met %d stored rows: %s", key, met, receipt);
    }
    append(
        receipt.getPosition(),
        rows ->
            change
                .rows()
                .forEach(row -> rows.compute(row.id(), (_, _) -> change.deletion() ? null : row)));
  }

  private void append(long position, Consumer<Map<RecordId, Row>> step) {
    steps.add(step);
    sim.check(position == position(), "%s skipped to position %d", site.name, position);
  }

  /** Committed pieces must survive a loss of power everywhere and of any one machine. */
  private void checkDurable(CatalogCommand.Written written) {
    int needed = Math.min(2, world.plan.nodes().get(site.number)) - (site.harmed ? 1 : 0);
    for (var piece : written.getPiecesList()) {
      String file = PieceName.of(piece).file();
      listedFiles.add(file);
      long copies = site.hosts.stream().filter(host -> host.disk.holdsDurably(file)).count();
      sim.check(
          copies >= needed, "%s committed %s with %d durable copies", site.name, file, copies);
    }
  }
}
