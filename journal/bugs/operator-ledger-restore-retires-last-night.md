# A ledger's restore retires the last night's snapshot

Open. The tester of the operator's tools, a model, showed it on real processes. No fix was tried, for lack of time.

**Steps.** Back up the ledger, run, lose the hub and restore it. The bank's latest list then has no values, attributes or cases.

**Cause.** `HistoryGaps.lost` retires each snapshot that the backup lacks, and the bank releases it at once.

**Planned fix.** The bank keeps such a pin for the seven days in which no other snapshot is retired.
