# A classic run's last step outlives it

**Found by** a reading of the code, by a model.

**Showed as** a shard that went on summing bounds after its run had ended.

**Cause** Only parallel work checks for the end, and this loop is serial.

**Fix** It checks before each record.

**Test** `ShardRunTest.aClassicPeekStopsWithItsRun` failed before the fix.

**Cost** None.
