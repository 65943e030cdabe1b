# Two of 10,000 seeds failed on flaws of the simulation

**Found by** a sweep of seeds 400000 to 409999.

| Seed | Showed as | Cause | Fix |
|---|---|---|---|
| 400607 | 38 new records out without a verdict, where the credit is 37 | Eight had been sent on a link that never delivered them, and their bank was then put back. Neither end could know of them, as in [a known issue](limits-K10-last-batch-counts-nowhere.md) | At a bank's loss the check forgets its records that reached no coordinator |
| 405692 | A bank that was behind though it had lost nothing | A clone that was replaying its log showed a wait that had ended long ago. The trial took that for its being turned away, and stored a load in it. The clone then rightly told the ledger of that load | The trial waits until one of the clone's gateways leads |

**Test** Both seeds pass, and no product code changed for them.

**Cost** None.
