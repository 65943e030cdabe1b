package aloof.sim;

import aloof.ledger.History;
import aloof.model.Schema;
import aloof.proto.RunRecord;
import aloof.proto.SchemaVersion;
import aloof.proto.SnapshotRecord;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * When any history first showed each run, snapshot and schema in force. The times are the
 * simulation's own, since the product's stamps come from clocks that may be wrong.
 */
final class Beginnings {
  private final Simulation sim;
  private final Map<Long, Long> runs = new HashMap<>();
  private final Map<Long, Long> snapshots = new HashMap<>();
  private final Table<Schema, Integer, Long> schemas = HashBasedTable.create();

  Beginnings(Simulation sim) {
    this.sim = sim;
  }

  void note(History history) {
    for (SchemaVersion version : history.status().getSchemasList()) {
      if (version.getState() == SchemaVersion.State.IN_FORCE && version.getVersion() > 1) {
        schemas
            .row(Schema.from(version.getSchema()))
            .putIfAbsent(version.getVersion(), sim.nanos());
      }
    }
  }

  void note(RunRecord run) {
    runs.putIfAbsent(run.getQuestion().getRun(), sim.nanos());
  }

  void note(SnapshotRecord snapshot) {
    snapshots.putIfAbsent(snapshot.getVersion(), sim.nanos());
  }

  long of(RunRecord run) {
    return runs.get(run.getQuestion().getRun());
  }

  /** Now, if no history has shown it. */
  long ofSnapshot(long version) {
    return snapshots.getOrDefault(version, sim.nanos());
  }

  /** Each time that a change put the schema in force. */
  Collection<Long> of(Schema schema) {
    return schemas.row(schema).values();
  }

  boolean schemaHasChanged() {
    return !schemas.isEmpty();
  }
}
