# An exact version was taken for rounded

**Found by** the tester of clients, a model.

**Showed as** The version `2.345678E7` was a bad row, and its deletion was set aside.

**Cause** Any spelling without its last digits counted as rounded.

**Fix** Java's spelling, which has no plus and leaves out only zeros, is read like the float itself.

**Test** `TimesAsVersionsTest.javasSpellingOfAFloatLacksOnlyZeros`, which failed before the fix.

**Cost** From 2^53 on, that spelling is now always a bad row.
