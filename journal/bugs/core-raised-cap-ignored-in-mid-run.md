# A run ends at a cap that has since been raised

**Found by** the core tester, a model.

**Showed as** a run that waited for a stalled bank while another's cap was raised from 1 to 100,000, and then ended at "its disclosure cap of 1 records".

**Cause** `Discloser` never forgot that a limit had forbidden an offer. And a resting bank isn't surveyed, so the coordinator gave up by an old answer.

**Fix** At each survey a bank lets its forbidden offers try again if it has room or its limits have changed. That covers the allowance, the budget and records that age out.
`Impasse` has all banks surveyed anew before it gives up. The forecast's verdict and the limit on points end a run with the bank's next reply, and were left alone.

**Test** `SolverNightsTest.aCapThatIsRaisedAfterItHasForbiddenAnOfferHolds` failed before the fix. The tester's script passes on real processes.

**Cost** One more exchange before a run ends at a limit.
