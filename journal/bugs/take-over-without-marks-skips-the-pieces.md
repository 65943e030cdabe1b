# A copy without its records took over a bank that had never linked

**Found by** the tester of the operator's tools, a model, by reading. It was shown in the simulation, and not on real processes.

**Cause.** The leader asks a waiting copy which of the ledger's marks it holds, and the answer also says [whether pieces are missing](operator-move-to-fewer-hosts-drops-records.md). With no marks to ask about, it didn't ask.
So a bank that had loaded before joining, and moved without some of its folders, could shut out the machines that had the records.

**Fix.** It always asks. That costs such a copy one more message each time that it dials.

**Test.** `sim/TakeOverTest.norDoesOneOfABankWhoseLoadsTheLedgerHasNeverHeardOf`, which failed before.

**Left over.** The same tester once saw a take-over that had worked print `AWAY`. The command waits 10 s for the link, which a crowded host may exceed. That was not repeated.
