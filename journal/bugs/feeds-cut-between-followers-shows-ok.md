# A cut between two followers shows as `ok`

**Open.** No fix has been tried.

**Found by** the feeds tester, a model.

**Showed as** a bank that was called survivable, and could elect nobody once its leader was killed.

**Cause.** Status counts the members that vote, and doesn't ask whether they hear each other.

**What may fix it.** Each member reports whom it hears.

**Test.** None yet. 
