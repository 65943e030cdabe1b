package aloof.gateway;

import aloof.proto.PositionMark;
import aloof.raft.Checksummed;
import aloof.raft.FileSync;
import aloof.rpc.Endpoint;
import aloof.storage.catalog.Bank;
import aloof.task.Scheduler;
import com.google.protobuf.Int64Value;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps the last mark that the ledger has confirmed to this gateway in a {@link Checksummed} file,
 * for a restart without the link. A mark stands for the whole history up to it, so it counts only
 * while the catalog has it, and no put-back or restore can make it vouch for another load.
 *
 * @param heard the last position that was confirmed since this gateway started, or 0
 */
public record ConfirmedMark(Path file, Bank bank, LongSupplier heard) {
  /** No load waits for the file, so one that is confirmed just before a crash may be missing. */
  private static final Duration SAVE_EVERY = Duration.ofSeconds(1);

  public void serve(Endpoint endpoint) {
    endpoint.serve(ConfirmedLoads.POSITION, (_, _) -> Int64Value.of(position()));
  }

  long position() {
    PositionMark saved = read();
    return Math.max(heard.getAsLong(), bank.has(saved) ? saved.getPosition() : 0);
  }

  public void saveForever(Scheduler scheduler) {
    long saved = 0;
    while (true) {
      scheduler.sleep(SAVE_EVERY);
      long position = heard.getAsLong();
      if (position != saved && save(bank.mark(position))) {
        saved = position;
      }
    }
  }

  /** Without its stamp, a mark would pass for any load at its position. */
  private boolean save(PositionMark mark) {
    try {
      if (mark.getStamp() != 0) {
        FileSync.replace(file, Checksummed.seal(mark.toByteArray()));
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private PositionMark read() {
    try {
      return PositionMark.parseFrom(Checksummed.open(Files.readAllBytes(file)));
    } catch (IOException _) {
      return PositionMark.getDefaultInstance();
    }
  }
}
