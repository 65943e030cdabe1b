# A load that had failed committed after a repeated expiry

**Found by** the tester of feeds, a model.

**Showed as** an old record in the bank after `aloof expire --before` had exited with 0. The bank's last change was an expiry with the same date, and a dead loader's commit was still on its way.

**Cause.** A new expiry shuts out the commits of loaders that have ended. [A repeated one](conn-failed-undo-command-overrules-repeat.md) shut out only undos.

**Fix.** It shuts out both.

**Test.** `LateCommandTest.aLoadThatFailedDoesNotOutliveARepeatedExpiry`, which fails without the fix.

**Cost.** A load that is still running sends its commit once more.
