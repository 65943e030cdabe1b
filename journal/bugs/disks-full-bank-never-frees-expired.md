# A full bank never freed its expired records

**Found by** the tester of disks, a model.

**How it showed.** With 60 MiB free on all nodes, 90% of the records were expired. `aloof compact --end-undo` failed each time and freed nothing, and the bank took no load.

**Cause.** Pieces to delete and pieces to rewrite shared one swap, for all of a node's partitions, so one refused write aborted all.

**Fix.** A plan first offers its spent pieces alone, from any stripe. While any job writes nothing, the compactor does only such jobs. The room that they free then serves the rewrites.

**Test.** `CompactionTest.aFullBankFreesItsExpiredPiecesAndThenHasRoomToRewriteOthers`.

A full bank in which no whole piece is spent [was mended later](full-bank-without-a-spent-piece.md).

**Cost.** Two more entries in the catalog where a compaction both deletes and rewrites.
