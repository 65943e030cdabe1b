# A bank that is linked but down spends the final try

**Found by** the tester of limits, a model.

**Showed as** final runs that began together with the provisional ones, waited for the same bank, and were never tried again.

**Cause.** A link stood in for a bank that can answer, and the one try had only the night's deadline.

**Fix.** While a final list waits for a bank, the leader asks it every five seconds whether each of its pieces is on a running machine. The final runs have until the next night, so they outlast a second outage. They are tried up to three times, since a bank that loses data ends them at once.

**Test.** `FinalListsTest.aBankWhoseGatewaysAloneRunIsNotBack` and `theyOutlastASecondOutage` failed first. `ScheduleChangeTest` has the three tries, written after the fix.

**Weighed on paper.** The long deadline alone would pin the snapshot before the bank could load its feed. Retries alone would cut a snapshot every deadline, which may be a second.

**What the fix broke.** A make-up by hand that still waited for the bank kept its question out of the provisional lists. A tester, a model, found that by reading. It now holds back only the final list (`aMakeUpThatWaitsHoldsBackTheFinalListButNotTheProvisional`).

The fix at first asked whether the bank is ready, which one with full disks is not, though it can answer. The same tester read that. No test has that case.

**Cost.** One field each way on the link, and a small entry in the awaited bank's log for each question.
