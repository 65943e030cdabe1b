package aloof.storage.load;

import aloof.model.Unavailable;
import aloof.proto.LoadReceipt;
import aloof.proto.LoadsQuery;
import aloof.proto.RequestArrival;
import aloof.storage.catalog.BankCaller;
import aloof.storage.catalog.BankCalls;
import java.util.List;
import java.util.Optional;

/**
 * On whose behalf a load or an undo is made. A command's own process shows that it is still wanted
 * by sending its commit. A caller over HTTP may have given up unheard and made a correction, so her
 * request must not take effect over any change to its ids that began after it had arrived.
 *
 * @param arrival empty for a command's own process
 * @param wanted throws if the caller is known to have gone, or has lost her right to ask
 */
record Request(Optional<RequestArrival> arrival, Runnable wanted) {
  static final Request OWN = new Request(Optional.empty(), () -> {});

  /** Oldest first. */
  static List<LoadReceipt> rivals(RequestArrival arrival, BankCaller peers) {
    var query = LoadsQuery.newBuilder().setRivalsOf(arrival).build();
    return peers.awaitCatalog(BankCalls.LOADS, query).getReceiptsList();
  }

  static Unavailable overtaken() {
    return new Unavailable(
        "Nothing was changed, since another change to the same records came while this request"
            + " waited. Repeat it if it is still wanted.");
  }
}
