package aloof.gateway;

import aloof.ledger.History;
import aloof.ledger.Schemas;
import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.model.Unavailable;
import aloof.proto.ConfirmOrder;
import aloof.proto.ConsortiumOverview;
import aloof.proto.SchemaVersion;
import aloof.proto.SchemaVersion.State;
import aloof.raft.ReplicatedLog;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A list column has no names, so a bank that has missed a change of schema would read it in an old
 * order, and nothing later could tell. The order is therefore compared with the ledger's own.
 */
record ListOrder(ReplicatedLog log, History history, Uplink uplink, ConsortiumClient consortium) {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Why a loader may not read lists in this order, or the empty string. */
  String obstacle(ConfirmOrder order) {
    if (log.leaderTerm() == 0) {
      throw new Unavailable("This gateway doesn't lead.");
    }
    if (!uplink.linked()) {
      // A bank that has never met a ledger has only the schema that it was set up with.
      return order.getBeforeJoining() && history.ledgerId() == 0 && !uplink.hasLeft()
          ? ""
          : "The bank has no link. " + uplink.trouble();
    }
    ConsortiumOverview ledger = consortium.withPatience(PATIENCE).overview();
    if (ledger.getSettings().getHeld()) {
      return "The ledger was restored, and may lack a change of schema until aloof schedule --resume.";
    }
    List<SchemaVersion> versions =
        Schemas.orFirst(ledger.getStatus().getSchemasList(), ledger.getFoundingSchema());
    Schema inForce = schema(versions, State.IN_FORCE).orElseThrow();
    List<String> all = schema(versions, State.ANNOUNCED).map(inForce::with).orElse(inForce).names();
    // Only the last features may differ in number, as a list of another length is a bad row.
    int shared = Math.min(all.size(), order.getNamesCount());
    if (shared < inForce.size()
        || !order.getNamesList().subList(0, shared).equals(all.subList(0, shared))) {
      throw new Refusal(
          "The bank had not yet heard of the schema in force or announced, or stays with another: see aloof schema --bank.");
    }
    return "";
  }

  private static Optional<Schema> schema(List<SchemaVersion> versions, State state) {
    return Schemas.find(versions, state).map(version -> Schema.from(version.getSchema()));
  }
}
