# A replaced copy without a link acknowledged loads

**Found by** the operator tester, a model.

**Showed as** exit 0 from the old machines of a bank that had been restored elsewhere, and a list without that record.

**Cause.** A copy closes only when it is told to, and needed nobody to acknowledge a load.

**Fix.** As in [operator-K3-unreported-load-vanishes](operator-K3-unreported-load-vanishes.md). Such a copy still stores the load. If it later dials in, it claims its last mark and the live copy is behind. That is no longer needed for loads that this release acknowledges, but it stays for those of 0.3.0 and after a ledger's restore.

**Test.** `FenceTest.aLoadThatOldMachinesTookOutOfSightStopsRunsOnce`, which asserted the acknowledgement and now asserts its absence.

**Cost.** None beyond that fix.
