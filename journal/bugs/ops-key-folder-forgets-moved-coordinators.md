# A key's folder forgot the moved coordinators after a restore

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** `DOWN` for a healthy ledger, and a backup that failed with one coordinator down.

**Cause** A restored ledger's seating has version 0, for which a command took its own folder's addresses. `MemberFinder` corrected that only if none of them answered, and never for a bank.

**Fix** A process tells its configured members at version 0 too, also before it has a founding, and a command believes them. That replaces [the special case for moved coordinators](tools-key-loses-moved-coordinators.md).

**Test** `MemberFinderTest.aRestoredSiteIsWhereItsOwnConfigsSay`, which failed before the fix.

**Cost** None.
