# The operator's cold run cost the night

**Found by** the access tester, a model.

**Showed as** an incomplete night under a cap that suits warm nights.

**Cause** A cold run replaced the kept index, and so dropped its leases. If it then ended at a limit, it left no new ones.

**Fix** Beside a schedule, a cold run builds temporary indexes, as a backtest does, unless it is the schedule's own. Declining it was dropped: `--cold` is how the operator checks that nothing kept has changed a list.

**Test** `NightsTest.besideAScheduleOnlyItsOwnColdRunsDropTheLeases` and `LeasePropertiesTest.aColdRunThatIsSetAsideAndEndsAtTheCapLeavesTheLeases`.
The first fails if no cold run is set aside.

**Cost** During such a run a node holds two indexes, and overlapping ones don't share a build. It no longer clears the notes and leases.
