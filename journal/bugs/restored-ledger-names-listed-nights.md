# A restored ledger names nights as unlisted that the banks have

**Found by** the tester of the nights, a model, by reading.

**Showed as** `unlistedSince` at the backup's last night, on the first list after a restore of the ledger. Analysts were sent to make up lists that their bank had.

**Cause.** The ledger works it out from its own history, which lacks the nights since its backup.

**Fix.** A bank takes off the hours of its forgotten lists when it shows the run (`UnlistedHours.lessForgotten`). The hub still names them, and does lack them.

**Test.** `UnlistedHoursTest`, which fails if the new method changes nothing. It was not run on real processes.

**Cost.** A walk through the runs since that time, only for such a list.
