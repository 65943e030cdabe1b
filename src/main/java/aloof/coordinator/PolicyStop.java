package aloof.coordinator;

import aloof.gateway.privacy.Admission;
import aloof.proto.RunAccount;
import aloof.proto.RunRecord;
import aloof.proto.RunRecord.Status;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;

/** Why the banks' policies leave a run no way to a list, so that it ends at once. */
record PolicyStop(Status status, String reason) {
  /** Judges by the newest account of each of the run's banks. */
  static Optional<PolicyStop> find(RunRecord run, SortedMap<String, RunAccount> accounts) {
    return accounts.entrySet().stream()
        .filter(bank -> bank.getValue().getDeclined() != RunAccount.Rule.ADMITTED)
        .findFirst()
        .map(
            bank ->
                new PolicyStop(
                    bank.getValue().getDeclined() == RunAccount.Rule.POINTS_USED
                        ? Status.INCOMPLETE
                        : Status.REFUSED,
                    Admission.reason(bank.getKey(), bank.getValue().getDeclined(), run)))
        .or(() -> beyondCaps(run, accounts));
  }

  /** Every listed record leaves its bank, so a list can't be longer than the caps together. */
  private static Optional<PolicyStop> beyondCaps(
      RunRecord run, SortedMap<String, RunAccount> accounts) {
    if (!accounts.values().stream().allMatch(RunAccount::hasRecords)) {
      return Optional.empty();
    }
    long records = accounts.values().stream().mapToLong(RunAccount::getRecords).sum();
    long most = accounts.values().stream().mapToLong(RunAccount::getMostDisclosed).sum();
    long listed = Math.min(run.getQuestion().getTop(), records);
    // With too few records the solver refuses the question itself.
    if (listed <= most || records <= run.getQuestion().getNeighbors()) {
      return Optional.empty();
    }
    var capped =
        accounts.entrySet().stream()
            .filter(bank -> bank.getValue().getMostDisclosed() < bank.getValue().getRecords())
            .map(
                bank ->
                    String.format(
                        Locale.ROOT,
                        "%s has a cap of %,d",
                        bank.getKey(),
                        bank.getValue().getMostDisclosed()))
            .toList();
    return Optional.of(
        new PolicyStop(
            Status.INCOMPLETE,
            String.format(
                Locale.ROOT,
                "A list of %,d records is beyond the disclosure caps, which let %,d leave in all: %s.",
                listed,
                most,
                String.join(", ", capped))));
  }
}
