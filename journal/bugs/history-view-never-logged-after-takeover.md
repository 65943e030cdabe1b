# A view at a gateway that lost its seat was never logged

**Found by** the history tester, a model.

**Showed as** The entry stayed in the folder `views` of a machine that came back as a plain node.

**Cause** Only a process with a seat emptied that folder.

**Fix** `ViewRelay` runs in every node, and while it has no seat hands the files to a present gateway. A machine whose disk never returns still takes its last views with it: that is the price of reading without a quorum.

**Test** `StaffApiTest.aNodeWithoutASeatPassesItsViewsOn`, which failed before the fix.

**Cost** A new call within the bank, `web.views`.
