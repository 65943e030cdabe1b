package aloof.ledger;

import aloof.model.Refusal;
import aloof.proto.RunRecord;
import aloof.proto.Timeline;
import aloof.raft.BulkFiles;
import aloof.raft.FeatureLevel;
import aloof.raft.ReplicatedLog;
import aloof.raft.StateMachine;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;

/**
 * The timelines of the last 30 days, a file each: by bank in the coordinators' log, and by machine
 * in a bank's. A command is a whole timeline, and replaces the run's last one.
 */
public final class TimelineStore implements StateMachine {
  private static final String NAME = "timelines";
  private static final Duration KEPT = Duration.ofDays(30);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final ReplicatedLog log;
  private final BulkFiles files;

  public TimelineStore(ReplicatedLog log) {
    this.log = log;
    files = log.files(NAME);
  }

  public static Refusal none(long run) {
    return new Refusal(
        "Run %d has no timeline. Lists and audits get one once they begin, and keep it for 30 days."
            .formatted(run));
  }

  public void keep(Timeline timeline) {
    log.submit(this, FeatureLevel.SEVENTH, timeline.toByteString(), TIMEOUT);
  }

  /** As far as this member has applied the log. */
  public Optional<Timeline> find(RunRecord run) {
    return files
        .read(file(run.getRequestedAt(), run.getQuestion().getRun()))
        .map(bytes -> Stored.parse(Timeline.parser(), bytes));
  }

  /** Names sort by age. */
  private static String file(long requestedAt, long run) {
    return String.format(Locale.ROOT, "%019d-%d", requestedAt, run);
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public ByteString apply(long index, ByteString command) {
    Timeline timeline = Stored.parse(Timeline.parser(), command);
    String oldest = file(timeline.getRequestedAt() - KEPT.toMillis(), 0);
    files.names("").stream().takeWhile(name -> name.compareTo(oldest) < 0).forEach(files::delete);
    files.put(file(timeline.getRequestedAt(), timeline.getRun()), command);
    return ByteString.EMPTY;
  }

  @Override
  public ByteString save() {
    return ByteString.EMPTY;
  }

  @Override
  public void restore(ByteString saved) {}
}
