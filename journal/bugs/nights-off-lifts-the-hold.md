# Removing the schedule ended the hold after a restore

**Found by** the nights tester, a model. No release had this bug.

**Showed as** a bank's run that started over a backup's members, after `aloof schedule --off` and before any `--resume`.

**Cause** Without a schedule, `--resume` was sent as the same change as `--off`, so the ledger ended the hold for both.

**Fix** That `--resume` is a change of its own, and `--off` leaves the hold. Setting a schedule still ends it, so the manual now says to repeat that last.

**Test** `ScheduleChangeTest.aRestoredLedgerWithoutAScheduleAlsoHoldsTheBanksRuns`, whose new line failed before the fix. It and `HistoryGapsTest` now resume with the new change.

**Cost** One more field in `ChangeSettings`.
