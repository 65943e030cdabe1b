# A cold rerun can end at a cap that the first run met

**Open,** and without a test. No fix was tried.

**Found by** the nights tester, a model.

**Showed as** an incomplete rerun that had sent exactly the first run's candidates again. No list was wrong. It depends on timing, and showed on two of three clusters.

1. Start three banks of one node with 40 features, and load `aloof generate niches --records 200000 --banks 3 --seed 1`.
2. Run `aloof run`, and set each bank's `aloof policy --cap` to its `disclosedRecords`.
3. Run `aloof run --snapshot V --cold` twice on that run's snapshot. Warm reruns commit.

**Cause,** by reading and not confirmed. `Impasse.resolve` has the earlier candidates sent again through `Discloser.addFree` as plain records, not as their groups' nominees. What a nominee settled in the first run can so stay open, and need one more disclosure.

**Ideas** Send such a record as a nominee if it was one, or search its group's members once it has a verdict.

**Test** None shows it. The steps of `SolverNightsTest.aRerunLetsOutNoNewRecordAndSoCommitsAtTheCap` committed in all of 11 simulated tries on `niches`, with 6,000 to 60,000 records and tops of 30 to 1,000. They give every bank the largest bank's count as its cap, so a cap for each bank is the next thing to try.
