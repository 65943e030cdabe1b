package aloof.index.store;

import aloof.proto.HintFile;
import aloof.proto.Hints;
import aloof.task.Scheduler;
import aloof.task.SerialQueue;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The hints that a node keeps for its bank's gateway, in one checksummed file beside its indexes.
 */
public final class HintShelf {
  private static final System.Logger LOG = System.getLogger("aloof.index");

  static final String ID = "hints";
  private static final String FILE = ID + ".kept";

  /** So that a few other questions in the day don't push out the nightly one. */
  private static final int KINDS = 8;

  private final @Nullable IndexFolder folder;
  private final SerialQueue turns;
  private @Nullable HintFile kept;

  HintShelf(@Nullable IndexFolder folder, Scheduler scheduler) {
    this.folder = folder;
    turns = new SerialQueue(scheduler);
  }

  /** Empty if they are missing or damaged. */
  public Hints recall(String kind) {
    return turns.take(this::all).getKindsList().stream()
        .filter(hints -> hints.getKind().equals(kind))
        .findFirst()
        .orElse(Hints.getDefaultInstance());
  }

  public void keep(Hints hints) {
    turns.take(
        () -> {
          var others =
              all().getKindsList().stream().filter(old -> !old.getKind().equals(hints.getKind()));
          HintFile next =
              HintFile.newBuilder()
                  .addKinds(hints)
                  .addAllKinds(others.limit(KINDS - 1).toList())
                  .build();
          kept = next;
          if (folder != null) {
            folder.replace(FILE, IndexFolder.header().message(next.toByteString()));
          }
          return next;
        });
  }

  private HintFile all() {
    if (kept == null) {
      kept = HintFile.getDefaultInstance();
      try {
        if (folder != null && folder.list().contains(FILE)) {
          kept = HintFile.parseFrom(folder.read(FILE).message());
        }
      } catch (IOException e) {
        LOG.log(System.Logger.Level.WARNING, "The next run has no hints: " + e.getMessage());
      }
    }
    return kept;
  }
}
