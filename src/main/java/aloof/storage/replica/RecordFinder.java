package aloof.storage.replica;

import aloof.model.LiveRows;
import aloof.model.RecordId;
import aloof.proto.RecordQuery;
import aloof.rpc.Endpoint;
import aloof.solve.node.Holdings;
import aloof.storage.catalog.BankCalls;
import com.google.protobuf.BoolValue;
import java.util.List;

/** Tells a gateway whether a record is stored. */
public record RecordFinder(Holdings holdings) {
  public void serve(Endpoint endpoint) {
    endpoint.serve(BankCalls.FIND, (_, query) -> BoolValue.of(holds(query)));
  }

  private boolean holds(RecordQuery query) {
    RecordId id = new RecordId(query.getId());
    for (LiveRows live : holdings.read(query.getPosition(), List.of(query.getPartition()))) {
      int row = live.rows().find(id);
      if (row >= 0 && !live.dead().get(row)) {
        return true;
      }
    }
    return false;
  }
}
