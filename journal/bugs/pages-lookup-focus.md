# Looking up the open record left the focus in the box

**Found by** a tester of the pages, a model.

**Showed as** The next keys went into the box.

**Cause** Only a newly opened record took the focus.

**Fix** The box gives it up.

**Test** `MishapsPageTest.keysActAfterLookingUpTheOpenRecord`, which was seen to fail before the fix.

**Cost** None.
