# A zone's abbreviation in lower case shifted times

**Found by** the feeds tester, a model.

**Showed as:** `est`, `cet`, `ist` and `cst` in July were stored hours off.

**Cause:** The pattern ignored case, but the guard ran only for text that had an abbreviation in
capitals.

**Fix:** The guard runs for every named zone: the text must hold, in any case, a name that the zone
has at that time. That also refuses `Eastern Standard Time` in July.

**Test:** `EventTimesTest.aTimeThatMightBeMisreadIsRefused`.

**Cost:** Times with a zone's name in a pattern are slower to read, not timed.
Two dates were written in each zone's long name (`zzzz`) and read back. Of 1,208 cases, the 78 that
were misread are now bad rows, and so are 26 that were right, such as `Malaysia Time`. With `vvvv`,
152 that were right are bad rows too.
