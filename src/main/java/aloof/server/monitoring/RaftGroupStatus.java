package aloof.server.monitoring;

import aloof.proto.BankHealth;
import aloof.proto.MemberReport;
import aloof.storage.catalog.Roster;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** How the ledger or one bank is, judged from what its Raft members said. */
public record RaftGroupStatus(List<Seat> members) {
  public enum State {
    LEADER,
    VOTING,
    /** It has started, and must hear from all the others and catch up before it votes. */
    JOINING,
    DOWN
  }

  /** A member, and its report if it answered. */
  public record Seat(String name, Optional<MemberReport> report) {
    public State state() {
      return report
          .map(r -> r.getLeader() ? State.LEADER : r.getVoting() ? State.VOTING : State.JOINING)
          .orElse(State.DOWN);
    }
  }

  public long voting() {
    return count(State.LEADER) + count(State.VOTING);
  }

  public boolean answered() {
    return count(State.DOWN) < members.size();
  }

  /** A bank's health, from its best-placed member. The ledger has none. */
  public Optional<BankHealth> bank() {
    return members.stream()
        .sorted(Comparator.comparing(Seat::state))
        .flatMap(seat -> seat.report().stream())
        .filter(MemberReport::hasBank)
        .map(MemberReport::getBank)
        .findFirst();
  }

  /** The member that leads, if it has answered its followers and not the one who asks. */
  public Optional<String> unseenLeader() {
    return count(State.LEADER) > 0
        ? Optional.empty()
        : anySays(MemberReport::getFollows)
            .filter(name -> members.contains(new Seat(name, Optional.empty())));
  }

  /** The leader, or else a member that reaches it. */
  Optional<String> contact() {
    Optional<String> unseen = unseenLeader();
    return members.stream()
        .filter(
            seat ->
                seat.state() == State.LEADER
                    || (unseen.isPresent()
                        && unseen.equals(seat.report().map(MemberReport::getFollows))))
        .map(Seat::name)
        .findFirst();
  }

  /** Whether it can work now. */
  public boolean ready() {
    return closed().isEmpty()
        && spare() >= 0
        && contact().isPresent()
        && bank().map(BankHealth::getReady).orElse(true);
  }

  /** Whether it still could, with all its data, after losing any one more machine. */
  public boolean survivable() {
    return ready()
        && spare() > 0
        && weakness().isEmpty()
        && bank().map(BankHealth::getSurvivable).orElse(true);
  }

  /** One sentence on the worst thing that is true. */
  public String summary() {
    String votes = voting() + " of " + members.size() + " Raft members vote";
    if (!answered()) {
      return "None of its Raft members answers.";
    }
    if (closed().isPresent()) {
      return closed().get();
    }
    if (spare() < 0) {
      return "Only "
          + votes
          + (count(State.JOINING) > 0 && count(State.DOWN) > 0
              ? ". A restarted member waits for all the others: start the one that is down."
              : ", so nothing can be committed.");
    }
    if (count(State.LEADER) == 0) {
      return unseenLeader()
          .map("It is led by %s, which can't be reached from here."::formatted)
          .orElse("It is electing a leader.");
    }
    if (bank().filter(health -> !health.getSurvivable()).isPresent()) {
      return bank().orElseThrow().getSummary();
    }
    if (spare() == 0) {
      return "Another lost machine is not survivable: " + votes + ".";
    }
    return weakness()
        .map(Roster::atRisk)
        .or(() -> bank().map(BankHealth::getSummary))
        .orElse("All vote, and a lost machine is survivable.");
  }

  /** Why two members that vote now might not elect a leader between them. */
  private Optional<String> weakness() {
    for (Seat seat : members) {
      MemberReport report = seat.report().orElse(MemberReport.getDefaultInstance());
      if (report.getCannotWrite()) {
        return Optional.of("the disk of " + seat.name() + " is full or failing");
      }
      if (report.getCannotCallCount() > 0) {
        return Optional.of(seat.name() + " can't reach " + report.getCannotCall(0));
      }
    }
    return Optional.empty();
  }

  private long spare() {
    return voting() - (members.size() / 2 + 1);
  }

  private long count(State state) {
    return members.stream().filter(seat -> seat.state() == state).count();
  }

  /** Why a bank has no link to the coordinators. Its leader knows best. */
  public Optional<String> linkTrouble() {
    return members.stream()
        .flatMap(seat -> seat.report().stream())
        .max(
            Comparator.comparing(MemberReport::getLeader)
                .thenComparing(report -> !report.getLinkTrouble().isEmpty()))
        .map(MemberReport::getLinkTrouble)
        .filter(why -> !why.isEmpty());
  }

  /** Why a bank is behind, by its own copy of the history. */
  public Optional<String> behind() {
    return anySays(MemberReport::getBehind);
  }

  /** Why this copy of the site answers nobody. */
  public Optional<String> closed() {
    return anySays(MemberReport::getClosed);
  }

  private Optional<String> anySays(Function<MemberReport, String> reason) {
    return members.stream()
        .flatMap(seat -> seat.report().stream())
        .map(reason)
        .filter(why -> !why.isEmpty())
        .findFirst();
  }
}
