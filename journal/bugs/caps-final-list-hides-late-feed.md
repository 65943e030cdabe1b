# A final list hides a late feed

**Found by** the tester of limits, a model.

**Showed as** a committed list of the day with no record of a bank that had been down overnight, and no `lateFeeds`.

**Cause.** Only the schedule's own snapshot noted the feeds, and the final runs began the moment the bank linked.

**Fix.** Every snapshot for a list notes who is late for the last night's day, so make-ups by hand and provisional lists say so too. The final runs wait for a returning bank's feed as long as the night would have, counted from its return, but leave the runs their time before the next night.

**Test.** `FinalListsTest.theyWaitForTheFeedAsTheNightWouldHave` and `ScheduleChangeTest.aMakeUpByHandNamesTheFeedsThatAreStillLate` failed first. `RandomNightsTest` checks every list of 40 seeded runs of 40 days.

**Cost.** A final list comes later by up to the schedule's wait. The time of the return is in the leader's memory, so a failover begins that wait again.
