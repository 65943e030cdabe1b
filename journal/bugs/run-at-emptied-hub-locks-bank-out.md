# A run at an emptied hub locks a bank out

**Found by** the tester of the fixes to guards and restores, a model.

**Showed as** a bank that stayed `AWAY` for good. It and the hub had been emptied, and it had reloaded and cut a snapshot before the ledger's restore.

**Cause.** A bank forgot the emptied coordinators' history only if that had no snapshot.

**Fix.** It now releases such snapshots and forgets them, unless a run has used one.

**Test.** `RestoredLedgerTest.aSnapshotOfTheEmptiedCoordinatorsLocksNoBankOut`. Its first form failed on the simulation's own books, so only the script has shown the bug.

**Open after a run,** with `aRunOfTheEmptiedCoordinatorsLocksNoBankOut` as a known bug. The restored ledger uses that run's number for another, so the bank's disclosure log and verdicts would name the wrong run. And a bank that forgot lists would lose them if the operator restored the wrong backup. The bank keeps its records, and takes no further load. It must be emptied and loaded again.

Two more designs were weighed later, by reading, and neither was built.

| Design | Why not |
|---|---|
| The bank keeps those runs, and follows the restored ledger only from its gap on | No number is used twice, but the bank then lacks the earlier runs. Their tallies are its only evidence of what left before it was emptied, so its log would say "never left" of records that did |
| The bank moves those runs to numbers in the gap | That is right, but the numbers are in the disclosure log and its archive, the spending, the verdicts, the access log and the nodes' proofs. No one entry changes them all, and a mistake would turn an outage into a wrong audit |

It takes the loss of the hub and of every bank in the run, and a run against the runbook's first step.
