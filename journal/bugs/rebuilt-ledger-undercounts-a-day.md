# After a rebuild, a bank that lost its log could let out more than its cap

**Found by** the simulation's own count of what leaves (`CapCount`), in seeds 44003081 and 45000411 with `runbooks`: 2 of about 1,000. It was not shown on real processes.

**Showed as** a new record that left for an ordinary run, when 41 had left against a cap of 28. The hub had been rebuilt from the banks, and the bank was emptied later on that day.

**Cause** A rebuilt ledger takes its counts from the runs' tallies. These have had no count of the day's distinct records since 0.5.0, and the run's own count stood in for it. So the day counted as its largest run.
The bank could have corrected that, but repeated only the runs of which the ledger had too few records. The ledger therefore also lacked its nights' accounts.

**Fix** A bank tells a ledger that has only tallies all that it has spent. Until then the day's records are bounded by the sum of its runs. Entries of earlier formats keep their meaning.

**Wrong guess** Both seeds had clocks that were wrong by over 12 hours, and we first suspected those.

**Tests** `SpendingsTest.talliesDoNotPassForOneRunsRecordsRepeated` and `LostEntriesTest.aLedgerThatHasOnlyTalliesIsToldTheRest`. Both failed before, and both seeds pass now.

**Cost** If a bank is lost together with the hub, records that several runs repeated count once for each, for a day. That can hold back a run.
