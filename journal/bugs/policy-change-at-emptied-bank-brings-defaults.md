# A change of policy at emptied machines gives the restored bank their defaults

Open.

**Found by** a tester of restores, a model.

**Shows as** a restored bank with a cap of 5,000 and 100 scores, and not its backup's 90,000 and 5,000, after `--points 777` at the emptied machines. Its runs can then end at the cap, until the auditors set those again. `aloof policy` shows the change as "recovery after a loss". Nothing gets looser.

**Cause** The ledger keeps the whole policy after the last change, and not the change. Emptied machines get back only what is stricter than their defaults, so a change there reports those defaults, and the restored bank tightens to all of them.

**Why no refusal** An auditor must always be able to tighten, and a bank that will be loaded again needs its policy before its loss is accepted. The fix is for the ledger to keep which settings each change named, which changes the report and the replayed log. It came too late for that, and was not tried.

**Test** `PolicyTest.aChangeAtEmptiedMachinesLeavesTheBackupsOtherSettingsAlone`, marked as a known bug.
