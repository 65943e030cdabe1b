# A forgotten snapshot keeps a deleted record

**Found by** the tester of the restores' fixes, a model.

**Showed as** a deleted record's attribute in a piece, after a restore of the ledger, the retirement of every listed snapshot, and `aloof compact --end-undo` with exit 0.

**Cause.** [An earlier fix](operator-ledger-restore-retires-last-night.md) has banks keep the snapshots that a restored ledger has forgotten. The hub neither listed nor retired them, and only the retirement of a later one released them.

**Fix.** A bank names them in its answer to each page, and the ledger lists them, so that `aloof retire` and the retention treat them like any other (`ForgottenSnapshots`). The rule about a later one is gone.

**Weighed, and not built.** Giving the ledger's record its banks would send it to them, in place of their own with its positions. So it has none, and the status names the retired ones.
Letting `retire` take any number in a gap would have left the operator to guess them.

**Test.** `RestoredLedgerTest.aBankKeepsASnapshotThatTheBackupLacksUntilItIsRetired`, by command and by retention. It fails with the bank's report taken out, and the tester's script now passes, as does its control.
Rereading the fix showed a hole: a rebuilt ledger may hold such a snapshot as retired, at a revision that a bank has long passed. That is released too now (`HistoryGapsTest.aForgottenSnapshotGoesThoughARebuildHasItsRetirementFromAnotherBank`, which fails without it).

**Cost.** One more page on each link of a restored ledger, and a number in its status for each such snapshot, for good. One that only an absent bank keeps is listed when that bank links.
