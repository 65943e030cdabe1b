# A failed night was forgotten after many single scores

**Found by** the guards tester, a model.

**Showed as** `lastEnded` going back to the committed run, and the alert resolving itself, after 130 scores. Also a night that ran without last night's list as its guide.

**Cause** `History.lastEnded` searched only the runs in memory, and `Precedents` only the newest 64.

**Fix** `lastEnded` searches the archive too, back to the question's latest list or for two nights. `Precedents` searches 64 days.

**Test** `LastEndedTest.aFailedNightIsRememberedHoweverManyRunsFollow` and `PrecedentsTest`. They failed before the fix.

**Cost** A status reads the archive's pages since the last list, one for each 64 runs and snapshots. That was not measured.
