# A repeated job expired again

**Found by** the tester of sources, a model.

**Showed as** A repeat of `ingest --key K --expire-before T` said `"repeated": true`, and removed the records that had been brought back or loaded late since the first try.

**Cause** The expiry took a random key, and was known as a repeat only if it was the bank's very last change.

**Fix** Its key comes from the load's key and position. A repeat finds that receipt, has it confirmed, and says if it is undone. The time is no part of the key, since a job may take it from the day on which it runs. A like expiry since the load counts too: a failed job advises `aloof expire`, and 0.5.0 used random keys.

**Test** `ExpireBeforeTest`, of which two cases failed before the fix.

**Other ways** Skipping the expiry on a repeat would lose it when the first try died between the two steps.

**Cost** Three more reads of the catalog for a load with an expiry. Not timed.
