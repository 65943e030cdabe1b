package aloof.raft.membership;

import aloof.model.Refusal;
import aloof.proto.SeatHolder;
import aloof.proto.Seating;
import aloof.raft.FeatureLevel;
import aloof.rpc.Role;
import java.nio.file.Path;
import java.util.List;

/**
 * One member's settings, for as long as it holds its seat.
 *
 * @param role the role in the members' certificates
 * @param holder this member, as the seating names it
 * @param supportedLevel the highest {@link FeatureLevel} that this member can apply
 */
public record RaftConfig(
    Role role, Seats seats, SeatHolder holder, int seat, Path folder, int supportedLevel) {
  public static final int MOST_MEMBERS = 5;

  /** For a member of a group as it was founded. */
  public RaftConfig(Role role, String self, List<Member> members, Path folder) {
    this(
        role,
        new Seats(members),
        new Seats(members).current(),
        self,
        folder,
        FeatureLevel.SUPPORTED);
  }

  /** For the member of this name in one seating, which need not be the newest. */
  public RaftConfig(Role role, Seats seats, Seating now, String self, Path folder, int level) {
    int seat = seatOf(now, self);
    this(role, seats, now.getHolders(seat), seat, folder, level);
  }

  /** A member's position in the seating, which is also its Ratis id. */
  public static int seatOf(Seating seating, String name) {
    List<String> names =
        seating.getHoldersList().stream().map(SeatHolder::getName).distinct().toList();
    if (names.size() != seating.getHoldersCount()
        || names.size() > MOST_MEMBERS
        || !names.contains(name)) {
      throw new Refusal(
          "A Raft group needs 1 to 5 members with distinct names, " + name + " among them.");
    }
    return names.indexOf(name);
  }

  /**
   * Whether a seating still gives the member this seat. One that was lost and given back needs a
   * new floor, so it is not the same.
   */
  public boolean isSeatedIn(Seating seating) {
    return seating.getHoldersList().indexOf(holder) == seat;
  }

  public String self() {
    return holder.getName();
  }

  public int majority() {
    return size() / 2 + 1;
  }

  public int size() {
    return seats.current().getHoldersCount();
  }
}
