package aloof.raft.membership;

import aloof.model.Refusal;
import aloof.proto.Seating;
import aloof.raft.StateMachine;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;

/** The group's seating as replicated state. Of two proposals for one version, the first wins. */
public final class Handovers implements StateMachine {
  private final Seats seats;
  private final RaftFolder folder;
  private volatile long founding;

  /** The process may know a later one, which must not sway what a command does. */
  private volatile Seating applied = Seating.getDefaultInstance();

  public Handovers(Seats seats, RaftFolder folder) {
    this.seats = seats;
    this.folder = folder;
    founding = folder.origin().getFounding();
  }

  /** That of this member's own log, or 0. The process may have heard of another. */
  public long founding() {
    return founding;
  }

  /** That of the last seating in this member's own log. */
  public long version() {
    return applied.getVersion();
  }

  /**
   * Whether the log has its seating from a former copy or an earlier release, so that the members
   * still find each other by their configs.
   */
  public boolean lacksAddresses() {
    Seating last = applied;
    return last.getHoldersCount() > 0
        && last.getFounding() == seats.current().getFounding()
        && !seats.isOfThisCopy(last);
  }

  /** The seating that follows when a seat goes to another process. */
  public static Seating next(Seating current, int seat, Member successor) {
    var next = current.toBuilder().setVersion(current.getVersion() + 1);
    next.getHoldersBuilder(seat)
        .clear()
        .setPredecessor(current.getHolders(seat).getAddress())
        .setName(successor.name())
        .setAddress(successor.address())
        .setSince(next.getVersion());
    return next.build();
  }

  @Override
  public String name() {
    return "seats";
  }

  @Override
  public ByteString apply(long index, ByteString command) {
    Seating next = parse(command);
    boolean founds = applied.getFounding() == 0 && next.getFounding() != 0;
    boolean follows =
        next.getVersion() + (founds ? 1 : 0) > applied.getVersion()
            && (applied.getFounding() == 0 || next.getFounding() == applied.getFounding());
    if (!follows && !next.equals(applied)) {
      throw new Refusal("Another change of members came first.");
    }
    restore(command);
    return ByteString.EMPTY;
  }

  @Override
  public ByteString save() {
    return applied.toByteString();
  }

  /** A restore changes no seat: the backup's machines may be gone. */
  @Override
  public ByteString merge(ByteString backup) {
    return save();
  }

  @Override
  public void restore(ByteString saved) {
    applied = parse(saved);
    if (founding == 0 && applied.getFounding() != 0) {
      seats.found(applied);
      founding = applied.getFounding();
    }
    seats.learn(applied);
    folder.adopt(applied);
  }

  private static Seating parse(ByteString bytes) {
    try {
      return Seating.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }
}
