# A repeated schedule ends the hold

**Found by** the runbooks' tester, a model.

**Showed as** a night's final list without a member. After a ledger's restore the operator repeated `schedule --at`, and the overdue night began before the admission was repeated.

**Cause.** `--resume` was sent as a schedule, so every schedule ended the hold.

**Fix.** From format 6 on, a schedule ends the hold only with `resumes`. Older entries replay as they did.

**Test.** `SettingsTest.aRepeatedScheduleLeavesTheHold`, which failed first. `ScheduleChangeTest` now ends its hold with that field.

**Cost.** A script that relied on `--at` needs `--resume` too.
