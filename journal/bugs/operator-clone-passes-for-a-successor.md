# A clone passed for a gateway's successor

**Showed as** a healthy, linked bank that answered nobody until `aloof banks --take-over`. A clone of its folders had had one failover, and its first dial met a stall of 3.3 s on the bank's link. No data was lost and no list was wrong.

**Cause.** The fence waited less for a process that had followed a leader in the holder's term. A clone counts the same terms.

**Fix.** Each process draws a number that it never stores, and followers learn it from its appends. Only a hello that names the holder's number gets [the short wait](../slow-is-dead.md#a-paused-gateway).
A clone of running machines' memory would have the number too.

**Test** `FenceTest.norAfterAFailoverOfItsOwnOutOfTheSameTerm`, seen to fail.
