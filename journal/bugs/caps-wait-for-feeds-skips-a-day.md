# A change of the schedule skips hours

**Found by** the tester of limits, a model.

**Showed as** 22 hours in no day's list after `--wait-until` was added to an evening schedule.

**Cause.** The default `day` turned from `days=1` into `last=24h`, and the last window was carried over only to the very same setting.

**Fix.** A question goes on from one with its name or its length, and of several from the window that ends first. Hours can still go unlisted, when a night fails for good or the schedule is off, and the next good night used to hide that. Its list now has `unlistedSince`, which the page, the command and the Python client show (`UnlistedHours`).

**Test.** `ScheduleChangeTest.theDefaultDaySkipsNoHourWhenAWaitChangesItsKind` failed first. `RandomNightsTest` came after the fix.

**What the random test found.** A final list that followed a change of `top` or of the window's kind was filed under no question, so the next night named its hours as unlisted. It now keeps its night's question.

**What the fix broke.** A question whose length changed under its name kept the old length's window until its first night, so a week could pass at the banks for an agreed day. A tester, a model, found that by reading. It now takes only that window's end (`aQuestionOfAnotherLengthTakesOnlyTheEndOfTheLastWindow`).

**Cost.** One window is longer. A gap is looked for in the last 30 days only, and a list that was made by hand with `--since` doesn't count as filling it.
