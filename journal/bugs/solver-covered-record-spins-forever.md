# A record whose cover lies just under the cut-off spins the run for ever

**Found by** the solver tester, a model.

**Showed as** A second night's default run worked until its deadline, with no fault. The same snapshot committed with
`--cold`.

**Cause** `Climber.cover` tested a lease's bound against the floor as it was, but stored it rounded up to 21 bits. If
that reached the floor, each climb put the record back on the ladder, and `cover` took it off again.

**Fix** It tests `Ranked.rounded`, the bound as stored, and so does `Covers.seatIfUnder`. The other rounded bounds in
the climber and the classic method were read: they are tested after rounding, or the test only saves work. A climb that
moves nothing, while records wait at or over an unchanged floor, now fails the run at once.

**Test** `CoveredRecordsTest.aRecordWhoseCoverRoundsUpToTheCutoffLeavesFromTheTop` failed before the fix. The tester's
script passes.

**Cost** A record within a millionth of the floor climbs on without its cover.
