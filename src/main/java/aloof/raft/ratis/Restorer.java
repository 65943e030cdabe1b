package aloof.raft.ratis;

import aloof.model.Refusal;
import aloof.proto.BackupPart;
import aloof.proto.RaftSnapshot;
import aloof.proto.RestoreCommand;
import aloof.raft.BulkFiles;
import aloof.raft.StateMachine;
import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts a backup into an empty group, through its log. The saved state and its bulk files are staged
 * in parts, as this machine's own files, and one last entry makes them the state of the other
 * machines. So every member has all of the backup or none, whatever fails meanwhile.
 */
final class Restorer implements StateMachine {
  static final String NAME = "restore";

  private final StateMachines machines;

  /** The key of the last restore, or 0. */
  private volatile long key;

  Restorer(StateMachines machines) {
    this.machines = machines;
  }

  private BulkFiles staged() {
    return machines.files().of(NAME);
  }

  long key() {
    return key;
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public ByteString apply(long index, ByteString bytes) {
    try {
      RestoreCommand command = RestoreCommand.parseFrom(bytes);
      switch (command.getKindCase()) {
        case STAGE -> stage(command.getStage());
        case FINISH -> finish(command.getFinish());
        case KIND_NOT_SET -> throw StateMachine.unknownCommand();
      }
      return ByteString.EMPTY;
    } catch (InvalidProtocolBufferException _) {
      throw new Refusal("This is not a backup's state.");
    }
  }

  private void stage(BackupPart part) {
    machines.all().values().forEach(StateMachine::requireEmpty);
    List<String> parts = staged().names(hex(part.getDigest()));
    if (part.getOffset() == (parts.isEmpty() ? 0 : endOf(parts.getLast()))) {
      staged().put(nameOf(part), part.getBytes());
    }
  }

  /** A file's first part has its digest for a name. The others sort after it by their offsets. */
  private static String nameOf(BackupPart part) {
    return hex(part.getDigest())
        + (part.getOffset() == 0 ? "" : "+" + HexFormat.of().toHexDigits((long) part.getOffset()));
  }

  private long endOf(String part) {
    int plus = part.indexOf('+');
    long offset = plus < 0 ? 0 : HexFormat.fromHexDigitsToLong(part.substring(plus + 1));
    return offset + staged().read(part).orElseThrow().size();
  }

  private void finish(RestoreCommand.Finish finish) throws InvalidProtocolBufferException {
    if (finish.getKey() == key) {
      return;
    }
    Map<String, StateMachine> all = machines.all();
    all.values().forEach(StateMachine::requireEmpty);
    RaftSnapshot backup = RaftSnapshot.parseFrom(whole(finish.getState()));
    if (backup.getFiles().getNamesCount() != backup.getFiles().getDigestsCount()) {
      throw new InvalidProtocolBufferException("Each file needs a digest.");
    }
    backup.getFiles().getDigestsList().forEach(this::join);
    Map<String, ByteString> merged = new TreeMap<>();
    new TreeMap<>(backup.getMachinesMap())
        .forEach((name, saved) -> merged.put(name, merge(name, all.get(name), saved)));
    // First, so that whoever has read any of the new state finds the key changed.
    key = finish.getKey();
    merged.remove(NAME);
    machines.files().replace(Sets.union(merged.keySet(), Set.of(NAME)), backup.getFiles());
    merged.forEach((name, state) -> Objects.requireNonNull(all.get(name)).restore(state));
  }

  private static ByteString merge(String name, @Nullable StateMachine machine, ByteString saved) {
    if (machine == null) {
      throw new Refusal("This release doesn't know the backup's '" + name + "'. Upgrade first.");
    }
    try {
      return machine.merge(saved);
    } catch (IllegalStateException | IllegalArgumentException e) {
      throw new Refusal("The backup's '" + name + "' can't be read. " + e.getMessage());
    }
  }

  private ByteString whole(ByteString digest) {
    List<ByteString> parts =
        staged().names(hex(digest)).stream()
            .map(part -> staged().read(part).orElseThrow())
            .toList();
    ByteString whole = ByteString.copyFrom(parts);
    if (parts.isEmpty() || !BackupService.digest(whole).equals(digest)) {
      throw new Refusal("Part of the backup has not arrived. Restore it again.");
    }
    return whole;
  }

  /** Makes one file of a bulk file's parts. */
  private void join(ByteString digest) {
    HashCode first = machines.files().digest(NAME + "/" + hex(digest));
    if (first == null || !first.toString().equals(hex(digest))) {
      ByteString whole = whole(digest);
      staged().names(hex(digest)).forEach(staged()::delete);
      staged().put(hex(digest), whole);
    }
  }

  private static String hex(ByteString digest) {
    return HexFormat.of().formatHex(digest.toByteArray());
  }

  @Override
  public ByteString save() {
    return ByteString.copyFrom(Longs.toByteArray(key));
  }

  @Override
  public void restore(ByteString saved) {
    key = Longs.fromByteArray(saved.toByteArray());
  }
}
