# A rerun hid the alert for a missing list

**Found by** the tools tester, a model.

**Showed as** a `list_timestamp_seconds` that moved on when the latest list's snapshot was run again, so `AloofNoList` stayed quiet for 36 more hours.

**Cause** The metric was the end of the newest run on the highest snapshot.

**Fix** It is that snapshot's time. The first commit's time would not do, since a first run of an old snapshot is as stale.

**Test** `BackupTest.aRestoredLedgerShowsItsHoldAndTheAgeOfItsList`, which failed before the fix.

**Cost** The alert fires earlier by the length of a run, and a night that is made up for later keeps its snapshot's age.
