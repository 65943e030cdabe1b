# A removed bank's dated report stops for good

**Found by** the tester of limits, a model.

**Showed as** a report with no rows and `running: 1`, at a bank that was removed while it was down.

**Cause.** The report stops before a running run, and a removed bank gets no more history, so it never heard of the end.

**Fix.** The report goes past a run that was open when the gateway was told that the bank has left. A bank that never links again isn't told, nor are its other gateways, so it also goes past a run whose time and five minutes are over by the bank's own count.

**Test.** `FinalListsTest.aBankThatIsRemovedMeanwhileStillReportsWhatLeft` failed first. `DisclosuresTest` has the bank without a link, written after the fix.

**What failed.** The first fix ended those runs in the bank's copy of the history. The simulation then saw a run end twice, and it was right: the bank would call a run incomplete that may have committed.

**Cost.** None. The removed bank still shows the run as not known to have ended.
