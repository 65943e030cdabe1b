# A restored bank in doubt honored a revoked token (fixed)

**Found by** the tester of the runbooks, a model, on real processes.

**Showed as** a record's values for a revoked token, right after the take-over. Hub and bank were both lost, and all machines were started empty before the restores.

**Cause** The empty bank linked to the empty ledger, which doubts nobody. That opened the token gate for the life of the process. The nodes' belief that they lack no key's revocation was as final.

**Fix** An opening names the restore under which it was given, as does a member's question to the others. So does the ledger's word on keys. The word of the authority's folder outlasts a restore, since it brings all notes and a restore drops none.

**Test** `GatewayTest.aRestoreShutsTheGateUntilALedgerHasNoDoubtOfIt` and `TrustKeeperTest`. They were written with the fix, and not run without it.

**Cost** Tokens wait after such a restore, as the manual always said.
