package aloof.storage.replica;

import aloof.chore.Deadline;
import aloof.proto.BankMachine;
import aloof.proto.PieceRef;
import aloof.storage.catalog.Catalog;
import aloof.storage.catalog.CatalogView;
import aloof.storage.catalog.PieceLists;
import aloof.storage.piece.PieceName;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a node's missing pieces can wait for the end of the night. Those are new ones,
 * which were listed with two synced copies, and only while no machine has failed or moved since.
 * Safe for many threads.
 */
final class ThirdCopies {
  /** Less would not hold the night up. */
  private static final long LEAST_BYTES = 1 << 20;

  private record Setting(long life, long epoch, List<String> down) {
    Setting(CatalogView view, List<String> down) {
      this(Catalog.life(view.head()), view.placement().epoch(), down);
    }
  }

  private final String self;
  private final Deadline deadline;

  // As they were when the node last lacked nothing.
  private @Nullable Setting setting;
  private long position;

  ThirdCopies(String self, Deadline deadline) {
    this.self = self;
    this.deadline = deadline;
  }

  synchronized void noteWhole(CatalogView view, List<String> down) {
    setting = new Setting(view, down);
    position = view.head().getPosition();
    deadline.reset();
  }

  /**
   * @param absent the pieces of this node's partitions of which it has no file
   */
  synchronized Set<PieceName> mayWait(List<PieceRef> absent, CatalogView view, List<String> down) {
    List<PieceRef> fresh =
        absent.stream()
            .filter(piece -> piece.getPosition() > position && isSpare(piece, view, down))
            .toList();
    return new Setting(view, down).equals(setting)
            && PieceLists.bytes(fresh) >= LEAST_BYTES
            && !deadline.admits()
        ? fresh.stream().map(PieceName::of).collect(Collectors.toSet())
        : Set.of();
  }

  private boolean isSpare(PieceRef piece, CatalogView view, List<String> down) {
    List<String> holders =
        view.placement().holders(piece.getPartition()).stream().map(BankMachine::getName).toList();
    return holders.size() > 2
        && !holders.getFirst().equals(self)
        && holders.stream().noneMatch(down::contains);
  }
}
