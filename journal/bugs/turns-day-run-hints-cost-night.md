# A run by day leaves hints that spend the night's cap

**Found by** the turns tester, a model.

**Showed as** a night of `yesterday` that ended at the default cap of 5,000, where it needs 3,636. The operator had asked for the first two hours of that day, and the night opened by sending all of that run's candidates.

**Cause** A hint's kind says only whether there is a window, so any windowed run replaced the night's hints. Hints may take half of the room, and the cap charges for records that left on the allowance.

**Fix** A run that is set aside, as every run beside a schedule but its own is, keeps no hints. So it can't replace the night's or push them out, whoever asks for it.

**Test** `SolverNightsTest.aRunThatIsSetAsideLeavesNoHintsForTheNight` failed before the fix. The tester's script passes on real processes.

**Cost** Beside a schedule, a question that is only asked by day starts without hints each time. That takes more rounds, and was not timed.
