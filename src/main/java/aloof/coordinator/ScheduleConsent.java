package aloof.coordinator;

import aloof.gateway.privacy.Agreed;
import aloof.ledger.LateNights;
import aloof.ledger.Ledger;
import aloof.ledger.Nightly;
import aloof.proto.BankPolicy;
import aloof.proto.LedgerCommand;
import aloof.proto.NightlySchedule;
import aloof.proto.Safeguards;
import aloof.proto.StandingQuestion;
import com.google.common.collect.Lists;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Keeps the schedule within the policies that the members have reported. */
record ScheduleConsent(Ledger ledger) {
  /** The day's list is left out while any bank's policy lacks it. */
  NightlySchedule withDefaults(NightlySchedule schedule) {
    return members(policy -> !Agreed.hasNewDefaults(policy)).isEmpty()
        ? Nightly.withDay(schedule)
        : schedule;
  }

  /** The night with its late records, in the questions where all members agree to them. */
  LedgerCommand.Fire withLate(LedgerCommand.Fire fire, long now) {
    return fire.toBuilder()
        .clearQuestions()
        .addAllQuestions(
            Lists.transform(
                fire.getQuestionsList(),
                rule -> LateNights.joined(rule, againstLate(rule, fire.getBasis()), ledger, now)))
        .build();
  }

  /** By the name of a question: whose consent its late records await. */
  Map<String, String> lateSkipped(NightlySchedule schedule) {
    Map<String, String> reasons = new TreeMap<>();
    for (StandingQuestion rule : schedule.getQuestionsList()) {
      List<String> banks = againstLate(rule, schedule);
      if (!banks.isEmpty()) {
        reasons.put(rule.getName(), LateNights.unagreed(rule, banks));
      }
    }
    return reasons;
  }

  private List<String> againstLate(StandingQuestion rule, NightlySchedule schedule) {
    return rule.getLateMillis() == 0
        ? List.of()
        : members(policy -> Agreed.lacksOnlyLate(policy, rule, schedule.getQuestion()));
  }

  /** A bank that has reported no policy is new. */
  private List<String> members(Predicate<BankPolicy> wanted) {
    return ledger.members().names().stream()
        .filter(
            bank -> {
              Safeguards kept = ledger.members().member(bank).getProgress().getSafeguards();
              return wanted.test(kept.hasPolicy() ? kept.getPolicy() : Agreed.NEW_BANKS_POLICY);
            })
        .toList();
  }
}
