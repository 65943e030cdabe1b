# One member that has missed a new history makes every node drop its catalog

**Found by** the machine tester, a model.

**Showed as** 503 from `/readyz` on healthy machines, and runs of 30 s, while a member with a full disk lagged after all three had restarted.

**Cause.** A node took any other history in a heartbeat's answer for a newer one. That was rare until
[each restart of all members began one](record-running-node-keeps-lost-catalog.md).

**Fix.** Only a member that votes and knows a leader can tell of another history, and a node that meets one in a query asks for the latest.
Remembering the histories that a node has left would not do: one that has just started can't know which came first.

**Test.** `StorageFaultTest.aMemberThatHasMissedANewHistoryTakesNoNodeBackToTheOld`, which failed without the fix.

**Cost.** None.
