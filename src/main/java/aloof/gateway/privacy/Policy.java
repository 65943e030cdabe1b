package aloof.gateway.privacy;

import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.proto.BankPolicy;
import aloof.proto.BankPolicy.MemberRuns;
import aloof.proto.PolicyChange;
import aloof.proto.PolicyEdit;
import aloof.proto.PolicyReport;
import com.google.common.base.CaseFormat;
import com.google.common.collect.Lists;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A bank's policy as its staff read it, with the defaults filled in.
 *
 * @param cap distinct records in any 24 hours, or null for the default rule
 * @param budget distinct records in any 30 days, or null for no limit
 * @param points other banks' points answered in any 24 hours, or null for no limit
 * @param scores single scores that each member may ask for in any 24 hours
 * @param memberRuns which other runs of members the bank joins: none, standing or any
 * @param anySchema whether it agrees to every announced schema without its auditors
 */
public record Policy(
    @Nullable Long cap,
    @Nullable Long budget,
    @Nullable Long points,
    long scores,
    String memberRuns,
    boolean anySchema) {
  /** What auditors may set, by the names of {@link BankPolicy}'s fields. */
  private static final List<String> SETTINGS =
      List.of("cap", "budget", "points", "scores", "member_runs", "any_schema");

  /** The strictest first. */
  private static final List<String> MEMBER_RUNS = List.of("none", "standing", "any");

  private static final long DEFAULT_SCORES = 100;

  /** The policy and how much of it is used. Records in 30 days are counted only under a budget. */
  public record Status(
      Policy policy, long recordsIn24Hours, @Nullable Long recordsIn30Days, long pointsIn24Hours) {
    public static Status of(PolicyReport report) {
      return new Status(
          Policy.of(report.getPolicy()),
          report.getRecordsInDay(),
          report.hasRecordsInMonth() ? report.getRecordsInMonth() : null,
          report.getPointsInDay());
    }
  }

  /** Release 0.1.0 kept neither the time nor the author of a change. */
  public record Change(@Nullable Instant at, @Nullable String by, Policy before, Policy after) {
    /** Newest first. */
    public static List<Change> allOf(PolicyReport report) {
      return Lists.transform(report.getChangesList(), Change::of).reversed();
    }

    private static Change of(PolicyChange change) {
      boolean signed = !change.getBy().isEmpty();
      return new Change(
          signed ? Instant.ofEpochMilli(change.getAt()) : null,
          signed ? change.getBy() : null,
          Policy.of(change.getBefore()),
          Policy.of(change.getAfter()));
    }
  }

  /** What to set, and the names of the settings that return to their defaults. The rest stays. */
  public record Edit(
      @Nullable Long cap,
      @Nullable Long budget,
      @Nullable Long points,
      @Nullable Long scores,
      @Nullable String memberRuns,
      @Nullable Boolean anySchema,
      @Nullable List<String> reset) {
    /** Sets the cap alone, or with null resets it. */
    public static Edit ofCap(@Nullable Long records) {
      return new Edit(
          records, null, null, null, null, null, records == null ? List.of("cap") : null);
    }

    public PolicyEdit toMessage(long key) {
      PolicyEdit.Builder edit = PolicyEdit.newBuilder().setKey(key);
      BankPolicy.Builder set = edit.getSetBuilder();
      if (cap != null) {
        set.setCap(cap);
      }
      if (budget != null) {
        set.setBudget(budget);
      }
      if (points != null) {
        set.setPoints(points);
      }
      if (scores != null) {
        set.setScores(scores);
      }
      if (memberRuns != null) {
        if (!MEMBER_RUNS.contains(memberRuns)) {
          throw new Refusal("The runs of members that a bank joins are none, standing or any.");
        }
        set.setMemberRuns(MemberRuns.valueOf(memberRuns.toUpperCase(Locale.ROOT)));
      }
      if (anySchema != null) {
        set.setAnySchema(anySchema);
      }
      if (reset != null) {
        reset.forEach(
            name ->
                edit.addReset(
                    CaseFormat.LOWER_CAMEL
                        .to(CaseFormat.LOWER_UNDERSCORE, String.valueOf(name))
                        .replace('-', '_')));
      }
      return edit.build();
    }
  }

  static Policy of(BankPolicy set) {
    Long configuredCap = set.hasConfiguredCap() ? set.getConfiguredCap() : null;
    return new Policy(
        set.hasCap() ? Long.valueOf(set.getCap()) : configuredCap,
        set.hasBudget() ? set.getBudget() : null,
        set.hasPoints() ? set.getPoints() : null,
        set.hasScores() ? set.getScores() : DEFAULT_SCORES,
        set.getMemberRuns().name().toLowerCase(Locale.ROOT),
        set.getAnySchema());
  }

  /**
   * The settings to change so that this policy is nowhere looser than the other, or than it was.
   */
  BankPolicy tightenedBy(Policy other) {
    BankPolicy.Builder set = BankPolicy.newBuilder();
    // Without a cap the default rule applies, whose least value is never looser than it.
    if (other.cap != null && (cap == null || other.cap < cap)) {
      set.setCap(cap == null ? Math.min(other.cap, Limits.defaultDisclosureCap(0)) : other.cap);
    }
    if (other.budget != null && (budget == null || other.budget < budget)) {
      set.setBudget(other.budget);
    }
    if (other.points != null && (points == null || other.points < points)) {
      set.setPoints(other.points);
    }
    if (other.scores < scores) {
      set.setScores(other.scores);
    }
    if (MEMBER_RUNS.indexOf(other.memberRuns) < MEMBER_RUNS.indexOf(memberRuns)
        && MEMBER_RUNS.contains(other.memberRuns)) {
      set.setMemberRuns(MemberRuns.valueOf(other.memberRuns.toUpperCase(Locale.ROOT)));
    }
    if (anySchema && !other.anySchema) {
      set.setAnySchema(false);
    }
    return set.build();
  }

  /** Refuses an edit that an auditor may not make, or that makes no sense. */
  static void check(PolicyEdit edit) {
    List<String> named =
        edit.getSet().getAllFields().keySet().stream().map(field -> field.getName()).toList();
    if (!SETTINGS.containsAll(named) || !SETTINGS.containsAll(edit.getResetList())) {
      throw new Refusal("The settings are cap, budget, points, scores, memberRuns and anySchema.");
    }
    if (named.isEmpty() && edit.getResetCount() == 0) {
      throw new Refusal("Name a setting to change.");
    }
    if (named.stream().anyMatch(edit.getResetList()::contains)) {
      throw new Refusal("A setting can be set or reset, not both.");
    }
    if (edit.getSet().getAllFields().values().stream()
        .anyMatch(value -> value instanceof Long limit && limit < 0)) {
      throw new Refusal("A limit can't be negative.");
    }
  }
}
