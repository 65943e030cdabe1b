# A cold rerun can end at a cap that the first run met

**Found by** the nights tester, a model.

**Showed as** an incomplete rerun that had sent exactly the first run's candidates again. No list was wrong. It depends on timing, and showed on two of three clusters.

1. Start three banks of one node with 40 features, and load `aloof generate niches --records 200000 --banks 3 --seed 1`.
2. Run `aloof run`, and set each bank's `aloof policy --cap` to its `disclosedRecords`.
3. Run `aloof run --snapshot V --cold` twice on that run's snapshot. Warm reruns commit.

**Cause** The rerun had all of the first run's candidates, but didn't get as much out of them. There were three reasons, of which the script met the first:

1. A verdict stops at any bound under the floor. On the failing cluster a candidate's was 154.3 where its score is 146.3. That bounded a neighbor by 338.3 and not 330.3, against a cut-off of 336.5.
2. A record doesn't count a tight group's nominee, or a candidate past twice its mean distance, as a neighbor. Which those are differs from run to run.
3. The forecast could start a spot check. Its records are new and are offered without a bound, so the rerun withheld them and then gave up over them.

The first guess was that the candidates had to come again as nominees. They don't.

**Fix** Before a rerun gives up, `Impasse` has every candidate scored exactly. Near a limit or in an impasse, each region has its highest open record meet all candidates, and then the next for as long as that settles them.
A rerun makes no forecast while it lets out no new record.

**Test** `SolverNightsTest.aRerunWithALooserVerdictNeedsNoRoom` fails without the first change, and `aColdRerunNeedsNoRoom` without either of the others. The cluster on which every cold rerun had come to fail committed three of three.

**Cost** A rerun that would have given up first searches exactly for all its candidates, which can take many times as long as the run. Near a limit, each pass of a region scans all candidates at least once. Neither was timed.
A rerun under a cap that has since been lowered finds out later, after it has sent the old candidates that fit.
