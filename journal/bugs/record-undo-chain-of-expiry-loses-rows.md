# Three chained undos of an expiry leave a row out

**Found by** the history tester, a model.

**Showed as** a row that stayed gone after its expiry and a later load were both undone with exit 0, and an expired row that stayed.

**Cause.** Undoing an undo replays that undo's ids. Which ids an expiry's undo meets depends on the loads that stood then.
The [earlier guard](storage-undo-again-after-expiry.md) knew only chains that begin at a load.

**Fix.** An undo can't be undone while a later undo of an earlier change stands, if either chain begins at an expiry. Newest first always works.

A random test against a replay of the standing changes also differed where a deletion had found nothing, was undone, and was put back
after the row had returned. We tried refusing that too, but the manual promises that undo, and it does just what the deletion did: nothing.

**Test.** `UndoChainsTest`: 400 random stories, each compared with the replay after every step. It failed without the fix, and 6,000 pass with it.

**Cost.** A few more refusals, each of which names the undo in the way. Some of those undos would have been right, and the model in `UndoTest`
had expected them, so it has the new rule too.
