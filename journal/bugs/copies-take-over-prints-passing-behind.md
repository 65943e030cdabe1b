# A takeover said that a whole bank had lost data

**Found by** the copies tester, a model, as a lead.

**Showed as** `BEHIND`, with the advice to run `accept-loss`, from `aloof banks --take-over` after a whole restore. It passed seconds later.

**Cause.** The command printed the ledger's view at once. That was still the report of the emptied machines.

**Fix.** It waits up to 10 s for the copy's link, and up to 2 s for its report. Waiting at the coordinator could outlast the call, whose repeat would then find no waiting copy.

**Test.** `OldMemberTest`.
Without the waits it prints `BEHIND`, and fails.

**Cost.** The command takes about three seconds longer.
