# A far coordinator trusts its own clock

**Open.** No fix has been tried, and it has no test yet.

**Found by** the clocks tester, a model.

**Showed as** a skipped night, once a coordinator with a fast clock and a round trip of 300 ms was elected.

**Cause.** `GroupClock` drops the answers that take over 250 ms.
