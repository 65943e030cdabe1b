package aloof.gateway.privacy;

import aloof.ledger.History;
import aloof.model.RecordId;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Tells which records of one run had their ids leave too, and not only their values. */
final class DepartedIds {
  /**
   * @param complete whether no other id can have left. Before 0.3.0 none was logged
   */
  private record Logged(Set<ByteString> ids, boolean complete) {}

  private final Set<ByteString> listed;

  /** Read only if needed: a record that leaves night after night is usually listed. */
  private final Supplier<Logged> logged;

  /**
   * @param lacking the runs of which the log has lost entries
   */
  DepartedIds(Privacy privacy, History history, long run, Set<Long> lacking) {
    listed =
        history.run(run).stream()
            .flatMap(known -> privacy.lost().listed(known).stream())
            .map(RecordId::bytes)
            .collect(Collectors.toSet());
    logged = Suppliers.memoize(() -> read(privacy.archive(), run, !lacking.contains(run)));
  }

  private static Logged read(DisclosureArchive archive, long run, boolean whole) {
    return new Logged(
        archive.identified(run),
        whole
            && archive.batches(run).stream()
                .allMatch(batch -> batch.getIdsCount() == 0 || batch.getRecipientsCount() > 0));
  }

  /** For a record that left in the run. Empty if nothing tells. */
  Optional<Boolean> left(ByteString id) {
    if (listed.contains(id) || logged.get().ids().contains(id)) {
      return Optional.of(true);
    }
    return logged.get().complete() ? Optional.of(false) : Optional.empty();
  }
}
