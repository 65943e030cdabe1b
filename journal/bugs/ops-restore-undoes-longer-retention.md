# A restore retired snapshots by the backup's shorter retention

**Found by** the ops tester, a model.

**Showed as** a snapshot that was to be kept for a year, retired for good at the first lead after a restore.

**Cause** The leader applied the backup's retention at once.

**Fix** After a restore nothing is retired by age until the retention is set again, or for seven days. The wait ends by itself because retiring is also what erases deleted records. The command names the retention among the changes to repeat.

**Test** `CoordinatorTest.aRestoreRetiresNothingBeforeTheOperatorHasSetTheRetention` and `SettingsTest.aBackupsRetentionWaitsForTheOperator`. They failed before the fix.

**Cost** Deleted records may be erased up to seven days later after a restore. Ledger format 4.
