# `OldMemberTest` failed now and then, with a bank that was `BEHIND`

**Found by** CI, once in about five full runs.

**Showed as** "it has restarted, and the restored ledger knows no load after its backup" after a take-over.

**Cause.** The test restarts all gateways, and empties the coordinators as soon as `aloof local up` returns. That is once the bank has a link, and a moment before its log notes that the ledger found it whole.
If the gateway that leads is killed in that moment, the bank has restarted with no witness, and a restored ledger rightly doubts it. The runbook has a step for restarted gateways, `aloof confirm`, which the test left out.

**Shown** by restarting the gateways after the coordinators were emptied: without the step the test fails with CI's very message, and with it the test passes. The failed run's logs were not kept, so which moment it met is inferred.

**Fix.** The test follows the runbook. No assertion changed. That a bank which kept running needs no such word is checked by `BackupTest.aLedgerGoesOnFromABackupThatTheBanksAreAheadOf`.
No other test restores a ledger just after a restart without that step or a run in between.

**Not done.** Readiness could wait for the note. But any member may begin a new history later, so that would only narrow the moment.
