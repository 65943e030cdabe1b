# Over two caps left in 13 hours

**Found by** the nights tester, a model. No release had this bug.

**Showed as** 510 new records in 12 hours and 15 minutes, under a cap of 200 and no allowance. The operator reran a night with a longer top ten minutes before the next one, and then moved the schedule to 12 hours after that.

**Cause** [A rerun belonged to its night](access-longer-rerun-costs-next-night.md), however late it disclosed. So `Nights.countedAgainst` let every later night ignore it, and the rerun and two nights each had a cap.

**Fix** A run is dated by its own start, as 0.3.0 dates the schedule's runs. So runs that began less than 12 hours apart share one cap of new records, whoever asked. A late rerun's other records don't count against the night, which is what makes a repeat free. Runs on the allowance could send those in 0.3.0 too.

The first fix let only the first night after a rerun ignore it. That still let out two caps within minutes, and we wrongly called that the price of a free rerun. The price is only [that of a late make-up](nights-late-make-up-shares-the-cap.md).

**Test** `NightsTest.runsThatBeganLessThan12HoursApartShareOneCap`, `aLateRerunAndTwoNightsHaveTwoCaps` and `aLateRerunsRepeatsTakeNothingFromTheNextNight`. All failed before the fix.

**Cost** A late rerun's points count against the next night under `--points`, as in 0.3.0.
