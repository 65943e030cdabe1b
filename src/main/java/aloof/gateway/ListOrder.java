package aloof.gateway;

import aloof.ledger.History;
import aloof.ledger.Schemas;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.ConfirmOrder;
import aloof.proto.ConsortiumOverview;
import aloof.proto.SchemaVersion;
import aloof.raft.ReplicatedLog;
import java.time.Duration;
import java.util.List;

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
    List<String> inForce =
        Schemas.find(
                Schemas.orFirst(ledger.getStatus().getSchemasList(), ledger.getFoundingSchema()),
                SchemaVersion.State.IN_FORCE)
            .orElseThrow()
            .getSchema()
            .getNamesList();
    // Announced features follow those in force.
    if (!order.getNamesList().stream().limit(inForce.size()).toList().equals(inForce)) {
      throw new Refusal("The bank had not yet heard of the schema in force.");
    }
    return "";
  }
}
