# A run at an emptied hub locks a bank out

Open, and without a test. The tester of the fixes to guards and restores, a model, showed it at b4b4ecfe.

Kind: loss and hang (an acknowledged load reaches no run, and the bank must be emptied again). Another case of runbooks-emptied-hub-acknowledges-load. Rare: the hub and every bank in its configs are lost together.

Steps: start all machines empty. The bank reloads (exit 0) and sends POST /v1/snapshots. The restore is refused: "Only coordinators that were emptied can be restored". Empty them again, and restore.

Expected: the bank is BEHIND, or the empty hub had acknowledged and cut nothing.

Got: it is AWAY for good ("It holds the history of another ledger"), and `accept-loss` and loads exit with 1. The advice is to restore the ledger.

Cause: coordinator/InboundLink.java:122 and gateway/HistoryCopy.java:62 forget only a history without a snapshot, and nothing keeps emptied coordinators from cutting one.

The control cuts no snapshot.

Showed in 2 of 2 tries on build2 (b4b4ecfe). The control passed.
