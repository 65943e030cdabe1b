package aloof.solve.consortium;

import aloof.model.Unavailable;
import aloof.proto.Question;
import aloof.solve.proof.Reuse;
import aloof.task.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Solves the runs that were asked together. A lone run is a group of one.
 *
 * <p>They draw on one cap, and what each needs shows only as it goes. All could end at a cap that
 * has room for some, so they have an order. The ladder's go side by side, and each leaves half of a
 * bank's room to those before it. The classic method's take turns, since each fills the heap.
 */
public final class RunGroup {
  private static final System.Logger LOG = System.getLogger("aloof.solve");

  private static final Duration RETRY = Duration.ofMillis(200);

  /** One that can go on tomorrow gives way to one that can't, and a longer list to a shorter. */
  private static final Comparator<Question> TURNS =
      Comparator.<Question, Boolean>comparing(Reuse::goesOn)
          .thenComparingInt(question -> question.getTop() + question.getPerBank());

  /** All have the same snapshot, banks and method. Any may be stopped while the others go on. */
  public record Member(Question question, Banks banks, RunKeeper keeper) {}

  private final List<Member> members;
  private final Scheduler scheduler;

  /** After a failover the members are only those that are still running. */
  public RunGroup(List<Member> members, Scheduler scheduler) {
    this.members = List.copyOf(members);
    this.scheduler = scheduler;
  }

  /** Each member's outcome, in their order. One's refusal or failure is its own. */
  public List<CompletableFuture<Outcome>> start() {
    var outcomes = new IdentityHashMap<Member, CompletableFuture<Outcome>>();
    var before = new Hub.Earlier(CompletableFuture.completedFuture(null), 0);
    for (Member member :
        members.stream().sorted(Comparator.comparing(Member::question, TURNS)).toList()) {
      Hub.Earlier turn = before;
      CompletableFuture<Outcome> outcome =
          scheduler.fork("solve run " + member.question.getRun(), () -> solve(member, turn));
      outcomes.put(member, outcome);
      before =
          new Hub.Earlier(
              CompletableFuture.allOf(turn.ended(), outcome),
              turn.places() + member.question.getTop() + member.question.getPerBank());
    }
    return members.stream().map(outcomes::get).toList();
  }

  private Outcome solve(Member member, Hub.Earlier turn) {
    boolean sideBySide = member.question.getMethod() == Question.Method.LADDER;
    while (!member.keeper.stopped()) {
      if (!sideBySide && !turn.ended().isDone()) {
        scheduler.await(turn.ended(), RETRY);
        continue;
      }
      try {
        return new Hub(member.question, member.banks, member.keeper, turn, scheduler).solve();
      } catch (Unavailable e) {
        LOG.log(
            System.Logger.Level.INFO,
            "Run " + member.question.getRun() + " starts its rounds again: " + e.getMessage());
        scheduler.sleep(RETRY);
      }
    }
    return new Outcome.Stopped(List.of());
  }
}
