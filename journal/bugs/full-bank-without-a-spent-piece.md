# A full bank without a spent piece erased nothing

**Found by** the model that fixed [the full bank's first bug](disks-full-bank-never-frees-expired.md), and by the tester of the operator's tools, a model, on real processes.

**How it showed.** All disks had 63 MiB free, and three quarters of each piece had expired. `compact --end-undo` failed, and the expired values stayed. So it was with 80 MiB free, which is room for several partitions but not for all at once.

**Cause.** A rewrite needs room before it makes any, and a job's erasures in place were aborted with it.

**Fix.** When the disks refuse a job, the compactor goes through its partitions one wasteful piece at a time. Those writes may borrow 16 MiB of the 64 that are kept for the Raft log, until the replaced piece is deleted.

The design review said to leave the 64 MiB alone. But small loads fill a disk right up to them, and then no step is small enough. Erasing all rows in place would free nothing, and put a byte for each in the catalog.

**Test.** `CompactionTest.aFullBankWithoutASpentPieceErasesAndFreesPieceByPiece`.

**What stays.** Disks that something else has filled to under about 56 MiB need room from elsewhere, and `compact` exits with 1. So does a bundle with waste.

**Cost.** On a full disk the Raft log may have only 48 MiB for a time. The steps don't keep to the pace of background work.
