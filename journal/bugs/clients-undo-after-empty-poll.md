# After an empty poll, an undone load's rows were never taken again

**Found by** the clients tester, a model, as a lead.

**Showed as** a feed that took no rows after `aloof undo`, with no warning.

**Cause.** The watermark is that of the newest load which stands, and a poll without rows had stored a copy of the undone one's.

**Fix.** The watermark of a load without rows [is undone with the last](users-idle-load-outlasts-undo.md). A later load with rows still keeps its own, so undo a feed's loads newest first.

**Test.** `LoadingTest.anEmptyPollDoesNotKeepAnUndoneLoadsWatermark`, which fails without the fix.

**Cost.** None.
