# A bad newest row brings an older one back (fixed)

**Found by** the tester of sources, a model, on real processes.

**Showed as** a record with the values of a superseded row, after its newest row had turned bad under `--rejects`.

**Cause.** The bad row was dropped before the id's newest was chosen, so the older one looked like a fallen watermark.

**Fix.** A row is marked if its id has a bad one whose version is no lower, or unknown. Such a row never counts as fallen.

**Tests:** `WatermarkCases.anOlderRowDoesNotStandInForABadOne`, which failed before the fix.

**Cost.** A true fall of that id's watermark waits until its bad row is mended.
