# A feed loaded into a drill on its bank's old hosts

**Open.** No fix has been tried.

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** a list over 300 of 1,100 acknowledged records. The other loads had gone to a drill with a ledger of its own.

**Cause** `MemberFinder.ask` asks the folder's first addresses and the remembered ones, believes the first answer, and overwrites what it remembered.

**Fix** None yet. While the remembered members answer under the remembered founding, no other should be believed.

**Test** None yet.

**Cost** None.
