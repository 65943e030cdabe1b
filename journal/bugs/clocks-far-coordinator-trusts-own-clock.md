# A far coordinator trusted its own clock

**Found by** the clocks tester, a model.

**Showed as** a skipped night, once a coordinator with a fast clock and a round trip of 300 ms was elected.

**Cause** `GroupClock` dropped the answers that took over 250 ms. It had to be brief, since a reading grew stale while a slower peer was waited for.

**Fix** A reading runs on by the steady clock from its arrival, and answers have 3 s, like any call between members.

**Test** `GroupClockTest`.
It fails with the old 250 ms for an answer.

**Cost** A process that is elected right after its start waits up to 3 s for a peer that hangs.
