# Without its hash files, a feed of deletions removed live records

**Found by** the loaders tester, a model.

**Showed as** the loss of a record that had been loaded after its old deletion, once the feed had moved and
its log was purged.

**Cause** With a range's file gone, all its rows counted as new.

**Fix** `TakenRows.lost` accepts a range only if its count and sum are as before, and then its file is made
anew. Otherwise the load is refused. So is one that can't write its files. A source that is empty for a
moment, between a job's `TRUNCATE` and its refill, no longer makes the feed forget all rows. One that is seen
half refilled still makes it forget the missing ones.

**Test** `WatermarkCases.deletionsAreNotReplayedWithoutTheirFiles`, which failed before the fix, and
`aSourceThatIsEmptyForAMomentIsNotTakenAgain`.

**Cost** Availability: a feed that has lost its files stops until a person acts.
