# A late upload revives an erased record (fixed)

**Found by** the tester of leads, a model, on real processes.

**Showed as** 200 for an upload without an etag, which had been held up while its id was loaded, deleted and erased by `compact --end-undo`.

**Cause.** An erased id looks new.

**Fix.** While a change that removed ids is under a day old and can no longer be undone, every upload needs its etag. The receipts tell that, so nothing new is stored. A trace of the id would have undone the erasure.

**Tests:** `RivalsTest.forADayAfterAnEarlyErasureNoIdIsKnownToBeNew`, which failed before the fix.

**Cost.** A program that sends no etag gets 428 for that day, as `ChangeFileTest.changesAreUploaded` would have, which now sends one. An upload that is over a day late still looks new, and the day goes by the members' wall clocks.
