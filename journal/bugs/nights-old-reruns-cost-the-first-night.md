# Reruns from before an upgrade counted against the first night

**Found by** reading, by a model.

**Showed as** After an upgrade from 0.4.0, the first night had only what the last day's reruns and make-ups had left of the cap.

**Cause** That release stamped no run with its night, so only the schedule's own runs counted as a night's.

**Wrong guess** We had closed this as a limit, since "that release didn't record whose they were". It never needed to: it found a rerun's night in the history, which the bank still has.

**Fix** `Nights.followsUnnumberedNight` does the same, by the tests that stamp a run now. Such a run's new records count against the next night for 12 hours, as under 0.4.0, and any other run's for 24.

**Tests** `NightsTest.anEarlierReleasesRerunIsItsNights` and `andSoIsItsMakeUp`, which failed first.

**Still open** A night that failed before the upgrade has no number, so its make-up after the upgrade has only the allowance, unless a night is granted. Giving it a number afterwards would not stamp its earlier runs, and it could then have two caps. The upgrade's steps say to let the night finish. `NightsTest.aNightThatFailedBeforeTheUpgradeHasTheRestOfItsCapAfterIt` is expected to fail.
