package aloof.raft;

import aloof.model.Refusal;
import aloof.rpc.Role;
import java.nio.file.Path;
import java.util.List;

/**
 * One member's settings.
 *
 * @param role the role in the members' certificates
 * @param members the same list, in the same order, on every member
 * @param supportedLevel the highest {@link FeatureLevel} that this member can apply
 */
public record RaftConfig(
    Role role, String self, List<Member> members, Path folder, int supportedLevel) {
  public RaftConfig(Role role, String self, List<Member> members, Path folder) {
    this(role, self, members, folder, FeatureLevel.SUPPORTED);
  }

  public RaftConfig {
    members = List.copyOf(members);
    List<String> names = members.stream().map(Member::name).distinct().toList();
    if (names.size() != members.size() || names.size() > 3 || !names.contains(self)) {
      throw new Refusal(
          "A Raft group needs 1 to 3 members with distinct names, " + self + " among them.");
    }
  }

  /** This member's position in the list, which is also its Ratis id. */
  int seat() {
    return members.stream().map(Member::name).toList().indexOf(self);
  }
}
