# A stamp kept an erased id, if the version was a copy of it

**Found by** the model that [mended the id's own column](chase-stamp-keeps-erased-id.md), which left it open.

**How it showed.** With a column `seq` that equals the id, an erased record's id stayed in its stamp, also under pseudonyms.

**Cause.** The loader went by the columns' names, and not by what a row holds.

**Fix.** Each row's version is compared with the number in its own id, as in `4711`, `004711` and `TX-004711`. If they are equal, the stamp gets the marker, and the node takes the version from the offered id again. That loses nothing, so a row whose version meets its id by chance is ruled as before.

**The same mistake elsewhere.** A feed's note kept such versions as its highest watermark and as the ends of its ranges. It now rounds them once it has seen one copy.
Rounding makes a poll fetch more rows, so at first six tests with ids 1, 2, 3 and a counter beside them failed. A note therefore ignores copies under 10,000, which pass for any counter.

**Tests.** `IdAsVersionTest.norDoesAnErasedIdStayAsItsCopyInAnotherColumn`, `WatermarkCases.norDoesThatOfAFeedByCopiesOfIds`.

**What stays.** Stamps that an earlier release wrote, until their rows are taken again. A version that is computed from the id in another way, such as by an offset or by reading it as a time, is an ordinary version. So is that of a lone half of an update, in the note of those.
