package aloof.gateway.privacy;

import aloof.model.Limits;
import aloof.model.Refusal;
import aloof.proto.AgreedQuestion;
import aloof.proto.BankPolicy;
import aloof.proto.BankPolicy.MemberRuns;
import aloof.proto.PolicyChange;
import aloof.proto.PolicyEdit;
import aloof.proto.PolicyReport;
import aloof.proto.Question;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.google.common.base.CaseFormat;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A bank's policy as its staff read it, with the defaults filled in.
 *
 * @param cap distinct records a night, or null for the default rule
 * @param agreed the questions that may draw on the cap
 * @param allowance new records of all other runs in any 24 hours, or null if only the cap holds
 * @param budget distinct records in any 30 days, or null for no limit
 * @param points other banks' points answered in any 24 hours, or null for no limit
 * @param scores single scores that each member may ask for in any 24 hours
 * @param memberRuns which other runs of members the bank joins: none, standing or any
 * @param anySchema whether it agrees to every announced schema without its auditors
 * @param spareNight whether a scheduled night may open its account up to 12 hours early
 * @param fineWindows whether it answers windows with any edges
 */
public record Policy(
    @Nullable Long cap,
    List<Agreed> agreed,
    @Nullable Long allowance,
    @Nullable Long budget,
    @Nullable Long points,
    long scores,
    String memberRuns,
    boolean anySchema,
    boolean spareNight,
    boolean fineWindows) {
  /** What auditors may set, by the names of {@link BankPolicy}'s fields. */
  private static final List<String> SETTINGS =
      List.of(
          "cap",
          "agreed",
          "allowance",
          "budget",
          "points",
          "scores",
          "member_runs",
          "any_schema",
          "spare_night",
          "fine_windows");

  /** The strictest first. */
  private static final List<String> MEMBER_RUNS = List.of("none", "standing", "any");

  /** The default cap follows the bank's size. This number is never looser than it. */
  static final long LEAST_DEFAULT_CAP = Limits.defaultDisclosureCap(0);

  private static final long DEFAULT_SCORES = 100;
  private static final long DEFAULT_ALLOWANCE = 2000;

  /** The policy and how much of it is used. Records in 30 days are counted only under a budget. */
  public record Status(
      Policy policy,
      @JsonPropertyDescription("The cap while the policy sets none, if the records can be counted.")
          @Nullable Long defaultCap,
      @JsonPropertyDescription("The night that opened the newest account, if any has.")
          @Nullable Long night,
      @JsonPropertyDescription("What that account has used of the cap.") long recordsInNight,
      @JsonPropertyDescription("When the next account is due, unless it is already.")
          @Nullable Instant nextNightAt,
      @JsonPropertyDescription("Whether a grant waits for its night.") boolean nightGranted,
      long recordsIn24Hours,
      @Nullable Long recordsIn30Days,
      @JsonPropertyDescription("The new records taken from the allowance.")
          long allowanceUsedIn24Hours,
      @JsonPropertyDescription("At most five times the allowance.") long allowanceUsedIn30Days,
      long pointsIn24Hours,
      @JsonPropertyDescription("Rises with each change.") long revision) {
    public static Status of(PolicyReport report) {
      return new Status(
          Policy.of(report.getPolicy()),
          report.hasDefaultCap() ? report.getDefaultCap() : null,
          report.getNight() == 0 ? null : report.getNight(),
          report.getRecordsInNight(),
          report.hasNextNightAt() ? Instant.ofEpochMilli(report.getNextNightAt()) : null,
          report.getGranted(),
          report.getRecordsInDay(),
          report.hasRecordsInMonth() ? report.getRecordsInMonth() : null,
          report.getNewInDay(),
          report.getNewInMonth(),
          report.getPointsInDay(),
          report.getSeen());
    }
  }

  /** Release 0.1.0 kept neither the time nor the author of a change. */
  public record Change(
      @Nullable Instant at,
      @Nullable String by,
      Policy before,
      Policy after,
      @JsonPropertyDescription("Present if it granted a night, or took a grant back.")
          @Nullable Boolean nightGranted) {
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
          Policy.of(change.getAfter()),
          change.getGrantedBefore() == change.getGrantedAfter() ? null : change.getGrantedAfter());
    }
  }

  /** What to set, and the names of the settings that return to their defaults. The rest stays. */
  public record Edit(
      @Nullable Long cap,
      @Nullable List<Agreed> agree,
      @Nullable List<Agreed> withdraw,
      @Nullable Long allowance,
      @Nullable Long budget,
      @Nullable Long points,
      @Nullable Long scores,
      @Nullable String memberRuns,
      @Nullable Boolean anySchema,
      @Nullable Boolean spareNight,
      @Nullable Boolean fineWindows,
      @JsonPropertyDescription(
              "Gives the next night a cap of its own, however soon it comes. False takes that back.")
          @Nullable Boolean grantNight,
      @Nullable List<String> reset) {
    /** Sets the cap alone, or with null resets it. */
    public static Edit ofCap(@Nullable Long records) {
      return new Edit(
          records,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          null,
          records == null ? List.of("cap") : null);
    }

    public PolicyEdit toMessage(long key) {
      PolicyEdit.Builder edit = PolicyEdit.newBuilder().setKey(key);
      BankPolicy.Builder set = edit.getSetBuilder();
      if (cap != null) {
        set.setCap(cap);
      }
      edit.addAllAgree(messages(agree)).addAllWithdraw(messages(withdraw));
      if (allowance != null) {
        set.setAllowance(allowance);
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
      if (spareNight != null) {
        set.setSpareNight(spareNight);
      }
      if (fineWindows != null) {
        set.setFineWindows(fineWindows);
      }
      if (grantNight != null) {
        edit.setGrant(grantNight);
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

    private static List<AgreedQuestion> messages(@Nullable List<Agreed> questions) {
      if (questions != null && questions.stream().anyMatch(Objects::isNull)) {
        throw new Refusal("An agreed question can't be null.");
      }
      return questions == null ? List.of() : Agreed.toMessage(questions).getQuestionsList();
    }
  }

  static Policy of(BankPolicy set) {
    Long configuredCap = set.hasConfiguredCap() ? set.getConfiguredCap() : null;
    Long defaultAllowance = set.getTrial() ? null : DEFAULT_ALLOWANCE;
    return new Policy(
        set.hasCap() ? Long.valueOf(set.getCap()) : configuredCap,
        Agreed.allOf(set),
        set.hasAllowance() ? Long.valueOf(set.getAllowance()) : defaultAllowance,
        set.hasBudget() ? set.getBudget() : null,
        set.hasPoints() ? set.getPoints() : null,
        set.hasScores() ? set.getScores() : DEFAULT_SCORES,
        set.getMemberRuns().name().toLowerCase(Locale.ROOT),
        set.getAnySchema(),
        set.hasSpareNight() ? set.getSpareNight() : set.getNewDefaults(),
        // An allowance of 0 was once the way to decline them, also in a trial.
        set.hasFineWindows()
            ? set.getFineWindows()
            : set.getTrial() && !(set.hasAllowance() && set.getAllowance() == 0));
  }

  /** The allowance of any 30 days. */
  public static long inMonth(long allowance) {
    return LongMath.saturatedMultiply(5, allowance);
  }

  /** Whether a run's list, or the one that it audits, is that of an agreed question. */
  boolean agreesToListOf(Question question) {
    return Agreed.toFit(question)
        .filter(asked -> agreed.stream().anyMatch(one -> one.coversListsOf(asked)))
        .isPresent();
  }

  /** The settings that an edit sets or resets, in name order. */
  static Set<String> named(PolicyEdit edit) {
    Set<String> named = new TreeSet<>(edit.getResetList());
    edit.getSet().getAllFields().keySet().forEach(field -> named.add(field.getName()));
    if (edit.getAgreeCount() + edit.getWithdrawCount() > 0) {
      named.add("agreed");
    }
    if (edit.getRecovery()) {
      named.addAll(SETTINGS);
    }
    if (edit.hasGrant()) {
      named.add("grant");
    }
    return named;
  }

  /** The policy after an edit. */
  static BankPolicy edited(BankPolicy before, PolicyEdit edit) {
    BankPolicy.Builder after = before.toBuilder();
    for (String name : edit.getResetList()) {
      var field = BankPolicy.getDescriptor().findFieldByName(name);
      if (field == null) {
        throw new Refusal("A policy has no such setting.");
      }
      after.clearField(field);
    }
    edit.getSet().getAllFields().forEach(after::setField);
    if (edit.getAgreeCount() + edit.getWithdrawCount() > 0) {
      Set<Agreed> agreed = new LinkedHashSet<>(Agreed.allOf(after.build()));
      for (Agreed question : Lists.transform(edit.getWithdrawList(), Agreed::of)) {
        if (!agreed.removeIf(question::isSameQuestion)) {
          throw new Refusal(question.settings() + " is not among the agreed questions.");
        }
      }
      for (Agreed question : Lists.transform(edit.getAgreeList(), Agreed::of)) {
        if (agreed.stream()
            .noneMatch(old -> old.isSameQuestion(question) && old.covers(question))) {
          Agreed wider =
              agreed.stream().filter(question::isSameQuestion).reduce(question, Agreed::keeping);
          agreed.removeIf(question::isSameQuestion);
          agreed.add(wider);
        }
      }
      after.setAgreed(Agreed.toMessage(List.copyOf(agreed)));
    }
    return after.build();
  }

  /**
   * The settings to change so that this policy is nowhere looser than the other, or than it was.
   */
  BankPolicy tightenedBy(Policy other) {
    BankPolicy.Builder set = BankPolicy.newBuilder();
    if (!Objects.equals(cap, other.cap)) {
      long least =
          Math.min(
              Objects.requireNonNullElse(cap, LEAST_DEFAULT_CAP),
              Objects.requireNonNullElse(other.cap, LEAST_DEFAULT_CAP));
      if (cap == null || least < cap) {
        set.setCap(least);
      }
    }
    List<Agreed> byBoth = Agreed.byBoth(agreed, other.agreed);
    if (!byBoth.equals(agreed)) {
      set.setAgreed(Agreed.toMessage(byBoth));
    }
    if (other.allowance != null && (allowance == null || other.allowance < allowance)) {
      set.setAllowance(other.allowance);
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
    if (spareNight && !other.spareNight) {
      set.setSpareNight(false);
    }
    if (fineWindows && !other.fineWindows) {
      set.setFineWindows(false);
    }
    return set.build();
  }

  /** Refuses an edit that an auditor may not make, or that makes no sense. */
  static void check(PolicyEdit edit) {
    List<String> named =
        edit.getSet().getAllFields().keySet().stream().map(field -> field.getName()).toList();
    if (!SETTINGS.containsAll(named) || !SETTINGS.containsAll(edit.getResetList())) {
      throw new Refusal(
          "The settings are cap, agreed, allowance, budget, points, scores, memberRuns, anySchema, spareNight and fineWindows.");
    }
    if (named.isEmpty()
        && !edit.hasGrant()
        && edit.getResetCount() + edit.getAgreeCount() + edit.getWithdrawCount() == 0) {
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
