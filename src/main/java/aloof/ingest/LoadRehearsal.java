package aloof.ingest;

import aloof.ingest.table.Declared;
import aloof.ingest.table.Listener;
import aloof.ingest.table.ReadOptions;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.storage.load.EncodingRehearsal;
import aloof.storage.piece.SlabPool;
import aloof.synthetic.GeneratedFiles;
import aloof.synthetic.Generator;
import aloof.synthetic.Slice;
import aloof.synthetic.Workload;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Has the JVM compile a load's code, on generated records that go nowhere. */
public final class LoadRehearsal {
  private static final int ROWS = 40_000;
  private static final int ROUNDS = 25;

  /** About the values of one machine's ordinary day. */
  private static final int DAY_BYTES = 56 << 20;

  private static final ReadOptions TIMED =
      new ReadOptions.Given(null, null, "time", null, null, null, null, false, Declared.NOTHING)
          .parse();

  private LoadRehearsal() {}

  /** Ends early once the real load is due. */
  public static void run(BooleanSupplier due) {
    try {
      Path folder = Files.createTempDirectory("aloof-rehearsal");
      try {
        var rows = Slice.whole(new Generator(Workload.PAYMENTS, 1, ROWS, 1, false), 0).holdings(1);
        Path file = GeneratedFiles.write(rows, true, folder, "rows", _ -> {});
        for (int round = 0; round < ROUNDS && !due.getAsBoolean(); round++) {
          read(InputFiles.of(List.of(file), _ -> {}));
        }
        if (!due.getAsBoolean()) {
          readyHeap();
        }
      } finally {
        MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException | UncheckedIOException | Refusal | Unavailable _) {
      // The temporary folder may be full or read-only, and only the load's speed is at stake.
    }
  }

  /** Touches the pages that the load's values and its pieces will take, and frees the latter. */
  private static void readyHeap() {
    SlabPool.setAside(DAY_BYTES);
    tenure(new byte[DAY_BYTES]);
    System.gc();
  }

  /** A full collection moves all into the old generation, and leaves the young one empty. */
  private static void tenure(byte[] bytes) {
    try {
      System.gc();
    } finally {
      Reference.reachabilityFence(bytes);
    }
  }

  private static void read(InputFiles input) {
    try (var scan = new Scan(Generator.SCHEMA, false, TIMED, null, Listener.SILENT)) {
      EncodingRehearsal.run(Generator.SCHEMA, sink -> scan.read(input, sink));
      var _ = scan.warnings(scan.profile());
    }
  }
}
