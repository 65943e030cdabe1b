# The status said ok while a restored ledger held every night

**Found by** the tools tester, a model.

**Showed as** `aloof status` and the metrics as on any day, after a restore without `schedule --resume`.

**Cause** Only `aloof schedule` read the hold.

**Fix** The status has a line and `held`, the coordinators have `ledger_held`, and `AloofLedgerHeld` fires after an hour.

**Test** `BackupTest.aRestoredLedgerShowsItsHoldAndTheAgeOfItsList`, which failed before the fix.

**Cost** None.
