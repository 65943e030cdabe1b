package aloof.ledger;

import aloof.model.Refusal;
import aloof.model.Schema;
import aloof.proto.BankRecord;
import aloof.proto.ConsortiumStatus;
import aloof.proto.SchemaAgreement;
import aloof.proto.SchemaMessage;
import aloof.proto.SchemaVersion;
import aloof.proto.SchemaVersion.State;
import aloof.proto.SnapshotRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The versions of the consortium's schema, oldest first. Only the {@link Ledger} changes them. They
 * reach the banks, and the ledger's saved state, in the history's status, which lists none until
 * the first change.
 */
public final class Schemas {
  /** A bank stores the status as one Raft entry of at most 12 MiB, with the rest of its page. */
  static final long MAX_BYTES = 8 << 20;

  private final List<SchemaVersion> versions = new ArrayList<>();

  /** Snapshots of version 1 name none, like those of release 0.1.0. */
  public static int versionOf(SnapshotRecord snapshot) {
    return Math.max(1, snapshot.getSchemaVersion());
  }

  public static Optional<SchemaVersion> find(List<SchemaVersion> versions, State state) {
    return versions.stream().filter(version -> version.getState() == state).findFirst();
  }

  /** Those of a status or, if it lists none, the schema that the consortium was founded with. */
  public static List<SchemaVersion> orFirst(List<SchemaVersion> listed, SchemaMessage founding) {
    return listed.isEmpty()
        ? List.of(
            SchemaVersion.newBuilder()
                .setVersion(1)
                .setSchema(founding)
                .setState(State.IN_FORCE)
                .build())
        : listed;
  }

  /** See {@link SchemaAgreement#getEra}. */
  public static long era(ConsortiumStatus status) {
    return status.getGapsCount() == 0 ? 0 : status.getGapsList().getLast().getResumedAt();
  }

  List<SchemaVersion> listed() {
    return List.copyOf(versions);
  }

  /** What a new snapshot names. */
  int forSnapshot() {
    return find(versions, State.IN_FORCE)
        .map(SchemaVersion::getVersion)
        .filter(v -> v > 1)
        .orElse(0);
  }

  /**
   * Takes the place of any announced version. Naming the one in force only withdraws that.
   *
   * @param format that of the command. Before 4, the versions' size had no limit
   */
  void announce(SchemaMessage schema, SchemaMessage founding, long now, int format) {
    if (schema.getNamesCount() != schema.getScalesCount()) {
      throw new Refusal("A schema needs one scale for each feature.");
    }
    if (Schema.from(schema).textIds() != founding.getTextIds()) {
      throw new Refusal(
          "The consortium's ids are %s, and the kind of id can't change."
              .formatted(founding.getTextIds() ? "text" : "integers"));
    }
    List<SchemaVersion> all = orFirst(listed(), founding);
    SchemaVersion newest = all.getLast();
    if (newest.getState() != State.WITHDRAWN && newest.getSchema().equals(schema)) {
      return;
    }
    Schema inForce = Schema.from(find(all, State.IN_FORCE).orElseThrow().getSchema());
    try {
      var _ = inForce.with(Schema.from(schema));
    } catch (Refusal e) {
      throw new Refusal(
          "During the change, loads hold the features of both versions. " + e.getMessage());
    }
    boolean adds = !inForce.toMessage().equals(schema);
    long bytes = all.stream().mapToLong(SchemaVersion::getSerializedSize).sum();
    if (format > 3 && adds && bytes + schema.getSerializedSize() > MAX_BYTES) {
      throw new Refusal(
          "All versions of the schema together may take %d MiB, and this one would pass that."
              .formatted(MAX_BYTES >> 20));
    }
    restore(all);
    move(State.ANNOUNCED, State.WITHDRAWN, now);
    if (adds) {
      versions.add(
          SchemaVersion.newBuilder()
              .setVersion(versions.size() + 1)
              .setSchema(schema)
              .setSince(now)
              .build());
    }
  }

  /** A bank that joins, or returns, has perhaps never agreed to the version in force. */
  void noteJoining(String bank) {
    versions.replaceAll(
        version ->
            version.getState() == State.IN_FORCE && !version.getUnaskedList().contains(bank)
                ? version.toBuilder().addUnasked(bank).build()
                : version);
  }

  /** Notes who is awaited, and puts the announced version in force if no one is. */
  void review(Members members, long era, long now, int format) {
    if (versions.isEmpty() || versions.getLast().getState() != State.ANNOUNCED) {
      return;
    }
    SchemaVersion.Builder announced = versions.getLast().toBuilder().clearToAgree().clearToLoad();
    for (String bank : members.names()) {
      SchemaAgreement word = members.member(bank).getProgress().getSchema();
      if (word.getVersion() != announced.getVersion() || word.getEra() != era) {
        announced.addToAgree(bank);
      } else if (!word.getReady()) {
        announced.addToLoad(bank);
      }
    }
    boolean takesEffect = announced.getToAgreeCount() + announced.getToLoadCount() == 0;
    if (takesEffect && format > 5) {
      announced.setEra(era);
      // One that was just removed may still hear of it.
      members.all().stream()
          .filter(BankRecord::getLeft)
          .forEach(bank -> announced.addUnasked(bank.getName()));
    }
    versions.set(versions.size() - 1, announced.build());
    if (takesEffect) {
      move(State.IN_FORCE, State.REPLACED, now);
      move(State.ANNOUNCED, State.IN_FORCE, now);
    }
  }

  private void move(State from, State to, long now) {
    versions.replaceAll(
        version ->
            version.getState() == from
                ? version.toBuilder()
                    .setState(to)
                    .setSince(now)
                    .clearToAgree()
                    .clearToLoad()
                    .build()
                : version);
  }

  void restore(List<SchemaVersion> saved) {
    versions.clear();
    versions.addAll(saved);
  }
}
