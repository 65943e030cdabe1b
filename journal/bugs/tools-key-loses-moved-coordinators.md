# A backup key could not restore a ledger whose coordinators had all moved

**Found by** the tools tester, a model, and narrowed down while its lead was tried.

**Showed as** "No coordinator can answer", with the first addresses, from a key's folder that had made backups after each of three moves.

**Cause** A site that is founded anew has no handover in its seating, and a folder then goes by its own config. It also overwrote the addresses that it remembered, though they had just answered.

**Fix** If only the remembered coordinators answer, they are the members, and they stay remembered. A first fix asked for a new founding and failed on real processes, since an emptied ledger has none yet.

**Test** `MemberFinderTest`, which failed before the fix.

**Cost** Such a folder tries its first addresses too, for up to 2 s each time, until `aloof setup key` is repeated.
