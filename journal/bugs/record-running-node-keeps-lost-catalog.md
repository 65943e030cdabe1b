# A node that outlives a put-back of its catalog answers with a lost load

**Found by** the history tester, a model.

**Showed as** a committed list with the rows of a load that the bank no longer had, and without an acknowledged one. A load had been
stored but not confirmed, and then the three members' folders were put back while the other nodes ran on.

**Cause.** Nodes drop what they know when the catalog's `history` changes. After a put-back that happened only if the ledger knew a
position that the bank lacked. So the next load took the lost one's position and ticket, within one history.

**Fix.** The catalog can go back only if a member starts while another doesn't vote. Such a member commits a new, random history
before its first command. For a node that has slept through all this, a run's read now needs the snapshot's pin in the view, and the
sweeper and the compactor compare with the latest catalog before they delete or swap.

A new history at every start of a member would have been simpler, but one member that keeps crashing would then empty every node's caches.

**Test.** `StorageFaultTest.aNodeThatOutlivesAPutBackOfItsCatalogForgetsTheLostLoad`, and `RejoinTest` for when Raft says so.
The first fails without the new history and the check of the pin, the second if Raft never says so.

**Cost.** One catalog query a node at the first read of a snapshot, and one for each sweep that has something to delete.
