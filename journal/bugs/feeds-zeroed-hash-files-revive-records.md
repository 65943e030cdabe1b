# Zeroed hash files were trusted

**Found by** the feeds tester, a model.

**Showed as** a deleted record that came back and a correction that was overwritten, after the files were
filled with zeros, as a power cut may leave them.

**Cause** The files were not synced before the commit, and any that was long enough was believed.

**Fix** Each file and its folder are synced. `HashTable.holds` checks a file against the note's count and sum,
and one that fails counts as lost.

**Test** `WatermarkCases.aDamagedFileIsNotTrusted`. It failed before the fix. No test cuts the power.

**Cost** Two syncs for each range that changes, and one reading of all files a load. Not timed.
