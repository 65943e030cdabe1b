package aloof.gateway.privacy;

import aloof.ledger.Coverage;
import aloof.ledger.History;
import aloof.ledger.Ledger;
import aloof.ledger.RunResult;
import aloof.model.Limits;
import aloof.proto.BankPolicy;
import aloof.proto.Question;
import aloof.proto.RunAccount.Rule;
import aloof.proto.RunRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Which runs a bank takes part in. It joins the schedule's and the operator's, but for their
 * windows, within {@link RunLimits}. Each verdict follows from the policy and the bank's copy of
 * the history, so it needs no write of its own.
 */
public final class Admission {
  private record Ruling(BankPolicy policy, Rule rule) {}

  private final Supplier<BankPolicy> inForce;
  private final History history;
  private final LongPredicate logged;
  private final WindowEdges edges;
  private final ScoreCeilings ceilings;

  /** Kept, since some take a walk through the history. */
  private final Map<Long, Ruling> verdicts = new HashMap<>();

  /** {@code logged} says whether this bank has given a run any record or answered any point. */
  Admission(Supplier<BankPolicy> inForce, History history, LongPredicate logged) {
    this.logged = logged;
    this.edges = new WindowEdges(history);
    this.ceilings = new ScoreCeilings(history);
    this.inForce = inForce;
    this.history = history;
  }

  /** Whether a member bank asked for the run, so that any bank may decline it. */
  public static boolean isMembers(RunRecord run) {
    return !run.getRequestedBy().equals(Ledger.OPERATOR)
        && !run.getRequestedBy().equals(Ledger.SCHEDULE);
  }

  /** The rule by which the bank declines a running run, or ADMITTED. */
  public synchronized Rule judge(RunRecord run) {
    long id = run.getQuestion().getRun();
    BankPolicy policy = inForce.get();
    Ruling verdict = verdicts.get(id);
    if (verdict == null || !verdict.policy().equals(policy)) {
      verdicts.keySet().removeIf(other -> !history.isRunning(other));
      verdict = new Ruling(policy, rule(run, policy));
      verdicts.put(id, verdict);
    }
    return verdict.rule();
  }

  /**
   * The question for the bank's nodes. Beside a schedule, another's run must not drop or age the
   * proofs, or the next night would disclose as much as a first one. Nor may one that leaves a bank
   * out, since it can't count that bank's witnesses.
   */
  public Question question(RunRecord run) {
    return run.getQuestion().toBuilder()
        .setAside(
            Coverage.isPartial(run.getQuestion())
                || (history.status().getScheduled()
                    && !run.getRequestedBy().equals(Ledger.SCHEDULE)))
        .build();
  }

  private Rule rule(RunRecord run, BankPolicy policy) {
    Rule rule = isMembers(run) ? forMember(run, policy) : Rule.ADMITTED;
    if (rule != Rule.ADMITTED || Policy.of(policy).fineWindows()) {
      return rule;
    }
    if (!edges.allows(run)) {
      return Rule.FINE_WINDOW;
    }
    return policy.getMemberRuns() != BankPolicy.MemberRuns.ANY && edges.cutsForMembers(run)
        ? Rule.STANDING_ONLY
        : Rule.ADMITTED;
  }

  private Rule forMember(RunRecord run, BankPolicy policy) {
    if (run.getQuestion().getMethod() == Question.Method.SCORE) {
      if (policy.getMemberRuns() != BankPolicy.MemberRuns.ANY
          && !isUsual(run.getQuestion().getNeighbors())) {
        return Rule.STANDING_ONLY;
      }
      long room = Policy.of(policy).scores() - run.getQuestion().getTop();
      return ceilings.before(run) <= room || earlierScores(run) <= room
          ? Rule.ADMITTED
          : Rule.SCORES_USED;
    }
    return switch (policy.getMemberRuns()) {
      case ANY -> Rule.ADMITTED;
      case STANDING -> isRoutine(run) ? Rule.ADMITTED : Rule.STANDING_ONLY;
      case NONE, UNRECOGNIZED -> Rule.NO_MEMBER_RUNS;
    };
  }

  /** With one neighbor, a score would be the exact distance to another bank's record. */
  private boolean isUsual(int neighbors) {
    return neighbors == Limits.USUAL_NEIGHBORS
        || history.standing().stream().anyMatch(question -> question.getNeighbors() == neighbors);
  }

  /** Whether the run is one that the next night would make anyway. */
  private static boolean isRoutine(RunRecord run) {
    Question question = run.getQuestion();
    return question.getMethod() == Question.Method.LADDER
        // A cold run uses no proofs, so it discloses as much as a first one.
        && !question.getCold()
        && run.getRoutine();
  }

  /** The same member's scores in the 24 hours before this one. */
  private long earlierScores(RunRecord run) {
    long start = run.getRequestedAt() - Span.DAY.toMillis();
    List<RunRecord> recent = new ArrayList<>();
    history.walkRuns(other -> other.getRequestedAt() > start && recent.add(other));
    return recent.stream()
        .filter(other -> other.getQuestion().getRun() < run.getQuestion().getRun())
        .filter(other -> other.getQuestion().getMethod() == Question.Method.SCORE)
        .filter(other -> other.getRequestedBy().equals(run.getRequestedBy()))
        .filter(other -> !tookNothing(other))
        .mapToLong(other -> other.getQuestion().getTop())
        .sum();
  }

  /** A failover can cut the ledger's count short, so this bank's own log must agree. */
  private boolean tookNothing(RunRecord run) {
    return run.getStatus() == RunRecord.Status.REFUSED
        || ((run.getStatus() == RunRecord.Status.INCOMPLETE
                || run.getStatus() == RunRecord.Status.CANCELLED)
            && RunResult.disclosedRecords(run) == 0
            && !logged.test(run.getQuestion().getRun()));
  }
}
