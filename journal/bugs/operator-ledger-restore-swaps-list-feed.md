# A ledger's restore swaps a list feed

Open, and without a test. The tester of the operator's tools, a model, showed it at 9b6bd42f. The new check of a list's order may refuse the swap, which nobody has tried.

Kind: wrong and loss (an acknowledged load is stored with its features swapped, or without one, and a wrong list commits). It takes a lost hub, and a change of schema since the ledger's backup.

Steps: back up the ledger. Change the order x, y, z to z, x, y, have the auditor agree, and switch the feed's list column. Lose the hub, and follow the runbook's five steps, with `schema --set` repeated. Load the next file with --strict.

Expected: the load is stored as given, or refused. Or `schedule --resume` waits for the version that was in force.

Got: exit 0. Given z=-5.1875, x=-18.5625, y=21.0625; stored x=-5.1875, y=-18.5625, z=21.0625. The rows stay swapped once version 2 is back, and the committed list is not the pooled one.

The repeated `--set` only announces the version ("Yet to agree: north"). No step has the auditors agree again, and the bank goes back to version 1 without anybody there being asked.

This is not sources-schema-change-swaps-list-feed: there the order moves on after the bank's own agreement. Here a change that was complete is taken back.

Cause: a restore voids the bank's version in force (storage/catalog/BankSchemas.java:73, :124) and its agreement (ledger/Schemas.java:117).

The guard for just this case, gateway/ListOrder.java:36, ends with `schedule --resume`, whether or not the version is back.

Showed: the swap in 1 of 1 complete tries (an earlier one also took the load, and then met an error in the script). With --named, where the load drops the new feature with exit 0 and a note, 1 of 1. The control is right.
