# A rejects file loaded the ids and times that it had refused

**Found by** the clients tester, a model.

**Showed as:** The float32 id 20000003 was rejected as rounded, and loaded from the rejects file as
20000004.

**Cause:** A cell that was refused for its type was written as text, which has no such type.

**Fix:** A refused id that is no text goes to `reject_text`, and its cell stays empty, since any
mark would still be a text id. A float32 time is written after the word `rounded`, and binary cells
after `0x`.

**Test:** `ParquetTest.anUnmendedIdOrTimeIsRejectedAgain`, which failed before.

**Cost:** None.
