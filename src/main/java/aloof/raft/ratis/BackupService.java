package aloof.raft.ratis;

import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.BackupPart;
import aloof.proto.RestoreCommand;
import aloof.raft.FeatureLevel;
import aloof.raft.bulk.BulkFolder;
import aloof.rpc.Endpoint;
import aloof.rpc.Method;
import aloof.rpc.Role;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/** Hands a group's whole state to the holder of a backup key, and takes one back. */
public final class BackupService {
  /** The most bytes in a {@link BackupPart}. */
  public static final int PART_BYTES = 1 << 20;

  /** The machine whose saved state is the key of the last restore, in eight bytes. */
  public static final String RESTORER = Restorer.NAME;

  /** The machine whose saved state is a {@link aloof.proto.BackupStamps}. */
  public static final String STAMPS = Stamps.NAME;

  /** Saves all that is committed as a {@link RaftSnapshot}, and answers with its digest. */
  public static final Method<Empty, BackupPart> SAVE =
      method("Save", Empty.getDefaultInstance(), BackupPart.getDefaultInstance());

  /** Reads a bulk file, or once a state that this member has saved. */
  public static final Method<BackupPart, BackupPart> READ =
      method("Read", BackupPart.getDefaultInstance(), BackupPart.getDefaultInstance());

  public static final Method<RestoreCommand, Empty> RESTORE =
      method("Restore", RestoreCommand.getDefaultInstance(), Empty.getDefaultInstance());

  /** The key of the last restore, or 0. */
  public static final Method<Empty, Int64Value> RESTORED =
      method("Restored", Empty.getDefaultInstance(), Int64Value.getDefaultInstance());

  /** Notes that a backup is durable, with the time at which it was taken. */
  public static final Method<Int64Value, Empty> DONE =
      method("Done", Int64Value.getDefaultInstance(), Empty.getDefaultInstance());

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final RatisLog log;
  private final LastBackup last = new LastBackup();
  private final Stamps stamps = new Stamps();

  /** Bounded, since a client may never come for its state. */
  private final Cache<ByteString, ByteString> saved =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(2).softValues().build();

  private BackupService(RatisLog log) {
    this.log = log;
    log.register(last);
    log.register(stamps);
  }

  /** Call it before the log starts. */
  public static BackupService serve(Endpoint endpoint, RatisLog log) {
    var service = new BackupService(log);
    endpoint.serve(SAVE, (_, _) -> service.save());
    endpoint.serve(READ, (_, part) -> service.read(part));
    endpoint.serve(RESTORE, (_, command) -> service.restore(command));
    endpoint.serve(RESTORED, (_, _) -> service.lastRestore());
    endpoint.serve(DONE, (_, taken) -> service.note(taken.getValue()));
    return service;
  }

  /** When the last backup was taken, or 0. */
  public long lastMillis() {
    return last.millis();
  }

  private Int64Value lastRestore() {
    log.catchUp(TIMEOUT);
    return Int64Value.of(log.lastRestore());
  }

  private Empty note(long takenMillis) {
    log.submit(last, FeatureLevel.THIRD, LastBackup.encode(takenMillis), TIMEOUT);
    return Empty.getDefaultInstance();
  }

  public static ByteString digest(ByteString bytes) {
    return ByteString.copyFrom(BulkFolder.digest(bytes).asBytes());
  }

  private BackupPart save() {
    // This also waits for all that was committed before.
    log.submit(stamps, FeatureLevel.FOURTH, Stamps.command(log.scheduler().randomLong()), TIMEOUT);
    ByteString state = log.machines().save().toByteString();
    ByteString digest = digest(state);
    saved.put(digest, state);
    return BackupPart.newBuilder().setDigest(digest).build();
  }

  private BackupPart read(BackupPart asked) {
    ByteString whole =
        (asked.getName().isEmpty()
                ? Optional.ofNullable(saved.getIfPresent(asked.getDigest()))
                : log.machines().files().read(asked.getName()))
            .orElseThrow(() -> new Unavailable("The state has changed meanwhile."));
    int from = Math.clamp(asked.getOffset(), 0, whole.size());
    int to = from + Math.min(PART_BYTES, whole.size() - from);
    if (to == whole.size()) {
      saved.invalidate(asked.getDigest());
    }
    return asked.toBuilder().setBytes(whole.substring(from, to)).setSize(whole.size()).build();
  }

  private Empty restore(RestoreCommand command) {
    if (!command.hasStage() && command.getFinish().getKey() == 0) {
      throw new Refusal("A restore needs a part or a key.");
    }
    log.submit(log.machines().restorer(), FeatureLevel.FOURTH, command.toByteString(), TIMEOUT);
    return Empty.getDefaultInstance();
  }

  private static <Q extends Message, R extends Message> Method<Q, R> method(
      String name, Q request, R reply) {
    return new Method<>("backup." + name, request, reply, Set.of(Role.BACKUP));
  }
}
