# Just after a restore, older views counted

**Found by** reading, and shown in tests of the two classes.

**Showed as** copies that were counted without having been reported, and a restore that went back to the empty bank's number of partitions.

**Cause.** A machine's last report said that it lacked nothing of the empty bank, and was read against the backup's lists. And a restore asked any member for a layout at its position, which the restore's first step doesn't raise.

**Fix.** A report names its history, and one of another counts no copy. A writer asks for at least the revision that it began with.

**Test.** `RosterTest.aReportOfAnotherHistoryCountsNoCopy`, `TargetTest`.
Each fails without its half of the fix.

**Cost.** A restored bank says for a second or two that its machines are starting.
