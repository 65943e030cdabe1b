# An old coordinator stops a restored ledger

**Open.** No fix has been tried.

**Found by** the copies tester, a model.

**Showed as** coordinators that never voted again, once one from before the restore was switched on. All three had been moved earlier.

**Cause.** Only banks give their seating [a founding](restores-K23-returning-node-empties-restored-bank.md), so the higher version of the earlier history wins.

**What may fix it.** The leading coordinator commits one once the ledger has a snapshot or is restored.

**Test.** None yet.
