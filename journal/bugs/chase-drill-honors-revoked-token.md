# A drill honored production's tokens (fixed)

**Found by** the tester of open leads, a model, on real processes.

**Showed as** a record's values from a drill, for a token that was revoked after the backup. The manual only said to keep the port closed.

**Cause** The drill restored the backup's tokens.

**Fix** It leaves them out. It has a first token of its own, and a restore never brought sessions.

**Test** `DrillTest.aDrillListsAndLoadsWithNothingButTheBanksBackup`. It was written with the fix, and not run without it.

**Cost** People need new tokens to look at a drill.
