# A restored ledger ran the night with a bank that had been removed

**Found by** the core tester, a model.

**Showed as** a night that committed within 10 s of a restore, before the operator could repeat the removal. The removed bank got candidates and the list.

**Cause** The backup's schedule stayed armed.

**Fix** A restored schedule is held until the operator sets it again or runs `aloof schedule --resume`, and banks can start no run meanwhile. A night whose deadline passes is recorded as incomplete with that reason, so the alert for a failed night fires. A ledger without a schedule holds nothing back: a removed bank can start a run there until the removal is repeated.

**Test** `ScheduleChangeTest.aRestoredScheduleStartsNothingUntilItIsSetAgain`. It failed before the fix.

**Cost** One more command after a restore, and no nights or single scores until then. Ledger format 4.
