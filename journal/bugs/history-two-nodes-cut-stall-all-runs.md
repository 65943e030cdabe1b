# Two nodes that can't reach each other stall every run

**Found by** the history tester, a model.

**Showed as** a run that stays in its first round until the deadline, while status says `ok`.

**Cause** Nodes call each other in every step. After a failed step the gateway asked each node itself. All answered, so the same step was repeated.

**Fix** A failed call between nodes travels up the tree with both names. If the same call still fails 5 s later while both ends answer the gateway, stand-ins replace one end for the rest of the run. Of several such calls, the node that is in most of them goes first, so one node that can call nobody doesn't displace all others.

**Test** `LastingCutsTest.aRunGoesAroundTwoNodesThatCannotReachEachOther`.

**Cost** While the cut lasts, each run waits for two failed calls and for the stand-ins' indexes. Status still doesn't show a cut between two plain nodes.
