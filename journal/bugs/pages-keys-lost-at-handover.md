# Keys that waited were lost on going to another gateway

**Found by** a tester of the pages, a model.

**Showed as** At a frozen gateway, verdicts and notes typed after the first waited for its answer. "Continue at" dropped them, and neither tab said so.

**Cause** Every click gave the waiting keys up, and their count was not handed over.

**Fix** The handover stops waiting for saves and plays the keys, which become drafts that the new tab sends. Keys whose record never came are given up, and the new tab shows them. Playing keys in the new tab was considered and not built: they depend on the focus and on a step under way, and a slip would judge the wrong record. The old tab also forgets its work only once the new one has taken it; that race was found by reading, and has no test.

**Test** `MishapsPageTest.keysThatWaitedForAHungGatewayGoOnAtAnother`, which was seen to fail before the fix. So was `keysWhoseRecordNeverCameAreShownAtTheOtherGateway`.

**Cost** None.
