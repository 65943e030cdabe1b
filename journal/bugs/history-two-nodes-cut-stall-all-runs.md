# Two nodes that can't reach each other stall every run

**Open.** No fix has been tried.

**Found by** the history tester, a model.

**Showed as** a run that stays in its first round until the deadline, while status says `ok`.

**Cause.** After a failed step the gateway asks each node itself. All answer, so the same step is repeated.

**What may fix it.** `NodeTree` learns which call failed, and has another holder stand in for one end.

**Test.** `LastingCutsTest`, expected to fail.
