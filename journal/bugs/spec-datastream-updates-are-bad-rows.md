# Datastream's updates are bad rows (fixed)

**Found by** the tester of specifications, a model, on real processes.

**Showed as** a refusal of any file with an update from MySQL, or stale records under `--rejects`.

**Cause.** `UPDATE-INSERT` and `UPDATE-DELETE` were unknown words.

**Fix.** The first stores. The second deletes, unless its id has another row of that version, as when the primary key is not the id.

**Tests:** `ChangeFileTest.soAreThoseOfOtherTools`, whose new case failed before the fix.

**Cost.** None.
