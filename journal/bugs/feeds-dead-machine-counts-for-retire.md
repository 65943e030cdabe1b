# A dead machine counted among the three that must stay

**Found by** the feeds tester, a model.

**Showed as:** In a bank of four with one dead, a running machine could be retired, and then the
dead one could not.

**Cause:** The guard left out only retired machines.

**Fix:** Retiring an active machine must leave three active ones. A machine that has only just died
still counts, until others take its copies.

**Test:** `StorageFaultTest.aMachineThatIsAwayDoesNotCountAmongTheThreeThatMustStay`. Written with
the fix, and seen to fail with it switched off.

`HistoryCheckTest` then failed once in two runs: it retires a machine of a bank of four while other faults
go on, and took the new refusal for an error. It now repeats the retirement until that is allowed, and fails if it never is.
A second reader, a model, notes that a wrong refusal which passes by itself would go unseen there. `StorageFaultTest` has the rule.

**Cost:** A retirement can be refused until another machine is back.
