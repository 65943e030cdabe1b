# A rerun cost the next night's make-up

**Found by** the tester of turns, a model.

**Showed as** a make-up of a missed night that ended at the default cap, 11 hours after a rerun of the night before with no new record.

**Cause** [Only a late rerun's new records count](nights-three-caps-in-13-hours.md) against the next night, but that held for the scheduled run alone.

**Fix** It holds for every run of a night that has failed.

**Test** `NightsTest.aRerunsRepeatsTakeNothingFromTheNextNightsMakeUp`, which failed before the fix.

**Cost** None. By reading, a rerun of a still older night takes a turn, so that a make-up waits 12 hours after it.
