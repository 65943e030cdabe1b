# A forgotten snapshot keeps a deleted record

Open. The tester of the restores' fixes, a model, backed up the ledger, ran, lost the hub and restored it. It then deleted a record, retired every snapshot that was listed, and ran `aloof compact --end-undo`.
That exited with 0, and the record's attribute was still in a piece. Without the run after the backup it was gone.

[A fix](operator-ledger-restore-retires-last-night.md) has banks keep the snapshots that a restored ledger has forgotten. The hub neither lists nor retires them, and only the retirement of a later one releases them (`HistoryGaps.keeping`).
By the code, cutting a snapshot and retiring it is the way out. There is no fix and no test yet.
