package aloof.raft;

import java.util.List;

/**
 * How one member is.
 *
 * @param voting it has compared logs since it started and has caught up, so it counts for a quorum
 * @param applied the index of the last entry it applied, or -1
 * @param cannotCall the other members that its calls don't reach
 */
public record MemberHealth(
    String name, boolean voting, boolean leader, long applied, List<String> cannotCall) {}
