# A key's folder forgot the moved coordinators after a restore

**Open.** No fix has been tried.

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** `DOWN` for a healthy ledger, and a backup that failed with one coordinator down.

**Cause** A restored ledger's seating has version 0, for which a command takes its own folder's addresses. `MemberFinder` corrects that only if none of them answers.

**Fix** None yet. A process could tell its configured members at version 0 too.

**Test** None yet.

**Cost** None.
