# A cut between two followers showed as `ok`

**Found by** the feeds tester, a model.

**Showed as** a bank that was called survivable, and could elect nobody once its leader was killed.

**Cause.** Status counted the members that vote, and didn't ask whether they reach each other. Nothing looked at the routes between plain nodes either.

**Fix.** Each member tells the status which members miss its pings. In a bank, each node also pings one machine a second (`PeerWatch`), and names in its heartbeat those that failed three times.
A failing route between two machines that have been up for 10 s makes the bank `AT RISK`. Forgetting the failures of a machine that is said to be down would not do: two followers that are cut each say so of the other.

**Test.** `OneMachineFaultTest.twoMachinesThatCannotReachEachOtherAreNamed`, `RaftGroupStatusTest`.
Both fail if the verdict ignores failing routes.

**Cost.** One small call a second from each node, beside its three heartbeats. A route between plain nodes of a bank of 60 takes up to 75 s to show.
