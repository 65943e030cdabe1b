# The second of two refused undos said "aborted"

**Found by** the third tester of histories, a model.

**Showed as** "The load was aborted and stored nothing" in place of the reason, when a later change overtook two undos of one load.

**Cause.** They share a ticket, which the first to be refused ends.

**Fix.** An undo that finds its ticket ended asks the nodes once more, and gives their reason if they have one. Sparing the ticket would keep its pieces for a day, and beginning again would overrule `aloof loads --abort`.

**Test:** `RivalsTest.eachOfTwoRefusedUndosHearsTheReason`.
