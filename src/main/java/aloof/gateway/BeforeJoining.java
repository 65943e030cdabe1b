package aloof.gateway;

import aloof.ledger.History;
import aloof.model.Refusal;
import aloof.model.Unavailable;
import aloof.proto.LiveMember;
import aloof.raft.ReplicatedLog;
import com.google.protobuf.BoolValue;
import java.util.List;

/**
 * Judges a loader's word that its bank is no member, before anything is stored. A member's emptied
 * machines would take that word, so no job may keep giving it.
 */
record BeforeJoining(String bank, ReplicatedLog log, History history, Uplink uplink) {
  /**
   * Why the word can't be taken yet, or the empty string.
   *
   * @param wasMember whether the loader's folder may have had a load confirmed
   */
  String obstacle(BoolValue wasMember) {
    if (log.leaderTerm() == 0) {
      throw new Unavailable("This gateway doesn't lead.");
    }
    if (uplink.linked() && !isLeaving()) {
      throw new Refusal(bank + " is a member, so nothing is stored. Leave out --before-joining.");
    }
    return uplink.hasLeft() || (history.ledgerId() == 0 && !wasMember.getValue())
        ? ""
        : bank
            + " has been a member, and has not heard that it has left. A folder that is read-only or from before release 0.6.0 counts as a member's, so load from it once the bank is linked.";
  }

  /** A bank that is removed keeps its link until its runs have ended. */
  private boolean isLeaving() {
    List<LiveMember> members = history.status().getMembersList();
    return !members.isEmpty() && members.stream().noneMatch(each -> each.getName().equals(bank));
  }
}
