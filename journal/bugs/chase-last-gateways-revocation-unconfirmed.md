# The last gateway's revocation passed for confirmed (fixed)

**Found by** the tester of open leads, a model, on real processes.

**Showed as** exit 0 for revoking a bank's only gateway with the coordinators down. After a put-back it linked with the revoked key.

**Cause** The command skipped the confirmation if no gateway was left to ask.

**Fix** It exits with 1, and says what makes the revocation safe.

**Test** `TokenGateTest.norARevokedKeyOfItsOwnFolderOrOfAMachine` and `DrillTest`, which both expected exit 0.

**Cost** It exits with 1 also if the ledger did get the note, since the ledger cuts that link before it can answer.

**Not chosen** Having the command tell the coordinators itself. A copy with production's keys could then revoke production's machines.
