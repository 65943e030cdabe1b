# A restored ledger ran the night with a bank that had been removed

**Found by** the core tester, a model.

**Showed as** a night that committed within 10 s of a restore, before the operator could repeat the removal. The removed bank got candidates and the list.

**Cause** The backup's schedule stayed armed.

**Fix** A restored schedule is held until the operator sets it again or runs `aloof schedule --resume`, and banks can start no run meanwhile. A night whose deadline passes is recorded as incomplete with that reason, so the alert for a failed night fires. The mark was the schedule's at first, so a ledger without one let a removed bank start runs. It is now the settings'.

**Test** `ScheduleChangeTest.aRestoredScheduleStartsNothingUntilItIsSetAgain` and `aRestoredLedgerWithoutAScheduleAlsoHoldsTheBanksRuns`. Both failed before the fix.

**Cost** One more command after a restore, and no nights or single scores until then. Ledger format 4.
