# An anchor kept an erased record's values

**Found by** a model that read the code.

**How it showed.** Only in the test below. A tight cell far from the origin has its center in float64, its anchor, which stays in the `.index` file after the cell's records are erased.

**Cause.** The anchor took one member's own value wherever that rounded to the center. The manual says that only what is made from several records outlasts them.

**Fix.** The anchor is the float64 mean of the cell's sampled members, and the center is that, rounded. Old indexes are dropped with the folder's format 4. A value that all members share is still their mean, as in any center.

**Test.** `TrainerTest`.

**Cost.** A build reads each sampled member of an anchored cell once more.
