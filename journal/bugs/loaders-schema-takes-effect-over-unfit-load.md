# A schema took effect over a load that didn't fit it

**Found by** the loaders tester, a model.

**Showed as:** A value that the next version put past 1e30 was loaded after the bank was ready, and
then all runs were refused.

**Cause:** Loads were checked only against the scale, clip and log in force.

**Fix:** A commit carries each feature's largest magnitude, and `BankSchemas` judges it by the
agreed version and the one in force. The load keeps the bank from being ready, or is refused if it
is. So is an undo.

**Test:** `LimitsDuringSchemaChangeTest`. Written with the fix, and seen to fail with it switched
off.

**Cost:** One comparison for each loaded value, and a name and a number for each feature in the
commit. Not timed.
