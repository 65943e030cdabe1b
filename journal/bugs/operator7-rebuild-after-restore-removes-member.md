# A rebuild's advice cost a member its snapshots

**Found by** the tester of the operator's tools, a model.

**Showed as** "west was removed from the lost ledger", of a bank that had joined after a backup whose restore was given up before its step 3. Removing and adding it, as advised, cost its lists their values and cases.

**Cause** The newest status was the restored backup's, which lacked the bank. The rebuilt ledger then told it that it had left.

**Fix** The loss went with [that of a replayed removal](operator7-restore-replays-old-removal.md), whose tests show it, and the script is right since. The rebuild still asks for the removal, but now names both causes, and says to add a member again before the hold ends (`RebuildTest.aRepeatedAdmissionBringsNoRemovedBankBack`).
