# Waiting scores refused the operator's run

**Showed as** exit 2 from `aloof run`, "At most 64 runs can be running at once", while 70 single scores waited for a paused bank.

**Cause** The ledger counted scores and lists against one limit.

**Fix** Scores have 64 places of their own. `LedgerTest.waitingScoresTakeNoPlaceOfAList` failed before it.
