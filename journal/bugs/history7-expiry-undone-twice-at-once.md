# An expiry was undone twice at once

**Found by** the seventh tester of histories, a model, on real processes.

**Showed as** two standing undos of one expiry. Its first undo had been taken back, and one client put that back while another undid the expiry anew. Both got 200. Taking the second back then committed, and expired nothing.

**Cause** An undo looked for a standing one only before it began. For a load, the count of untouched ids catches a later one, but an expiry has no such count, and a load of no ids has nothing to count.

**Fix** `Undo` looks again with each count, and so before its commit. It gives way with 412 if it has an etag, and is otherwise refused. A repeat then gets the standing undo's receipt.

**Test** `RivalsTest.anExpiryIsNotUndoneAgainIfItsFirstUndoComesBackMeanwhile`, whose four cases failed first.

**Cost** None. The undos were read there anyway.
