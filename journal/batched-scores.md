# Batched scores

**Problem.** Each single score was a run through the whole solver. With 200 analysts, 97% were refused, with HTTP 400, and they buried the list of runs.

| Option | Verdict |
|---|---|
| Scores outside the ledger | Fewer writes, but every bank's limit, the disclosure log and the recovery of spent limits all go by runs. Each would need a twin |
| A fixed window for batching | Delays a lone analyst, and doesn't grow under load |
| The next batch is whatever came during the last | Chosen. At most four are under way, so the night's burden is bounded |
| Batches through `RunSolver`, with `top` as their size | Works, but keeps special cases in the solver, and surveys and guidance that nothing needs |
| Three steps of their own, in the solver's existing messages | Chosen. The guards at the border, and the checks of the simulation, read them as before |
| Scores only in the asking gateway's memory | Needs a fourth step. The ledger kept the single score anyway, and 1,000 take 8 KB |

A batch has a random key, so a new leading gateway can't carry it on. It ends that run at once, and the client asks again. That counts against `--scores` twice.
A batch that a limit stops is retried one request at a time, until the first refusal: otherwise ten requests would all fail where five fit.

## Where the time went

Half of the CPU went to the threads of sockets and calls. By a profile, 56% of the time in making calls was for proofs: each step of an explanation, and each batch,
asked two holders about each of a node's ten partitions. Neither uses proofs, so they now open none, and that share fell to a tenth.
Each waiting score also called both following gateways five times a second. Now the last one to answer is asked alone.

Neither change has a gain in seconds of its own, since other work disturbed the earlier trials. The profile is now flat. In fresh JVMs compiling takes a sixth, and searching a few percent.

## Figures

Commit 1f4fd2b3, 3 banks of 4 nodes with a million records, on six cores of a busy machine. 200 analysts rest 5 s on average between requests, for 20 s a trial.
Runs filled about half of that time, since starting each took 2 s. No score was refused or wrong.

| They ask | Scores within 2 s | Median and slowest hundredth, s | A run alone, and beside them |
|---|---|---|---|
| Only scores | 96.9% | 0.9, 2.3 | 1.2, 1.6 |
| | 57.6% | 1.9, 3.1 | 1.0, 1.8 |
| | 99.2% | 0.9, 2.0 | 1.0, 1.9 |
| Scores, explanations and lists | 83.4% | 1.0, 3.1 | 0.9, 2.6 |
| | 3.0% | 11.0, 14.5 | 1.2, 10.1 |
| | 98.95% | 0.9, 2.0 | 1.1, 1.9 |

So the goal of 99% and 1.5 times is missed. In the worst trial some explanations took 25 s while lists stayed quick, and that is unexplained.

This cluster had worked for ten minutes. On a fresh one with both changes, profiled and with debug logs, the medians of three mixed trials were 9.4, 3.4 and 3.2 s, and five scores got 429.

## On a quiet machine

A crowd's batches followed each other without a pause, which could take much of a one-core gateway. Beside a run for a list they now start 0.7 s apart, unless a batch left requests behind.
Opening an index also read the container's memory limit each time, which was 1% of all CPU time.

Commit e392986c on 32 quiet cores, three million `cards`, on three clusters that had worked for three minutes. 200 analysts ask only scores, for 25 s. Runs filled a third of that time.

| Scores, all right and within 2 s | Median and slowest hundredth, s | A run alone, median of four | Beside them: median and slowest |
|---|---|---|---|
| 863 | 0.35, 0.91 | 0.41 | 0.42, 0.54 |
| 859 | 0.32, 0.89 | 0.41 | 0.41, 0.50 |
| 882 | 0.34, 0.88 | 0.42 | 0.43, 0.50 |

The goal is met here, but that is the machine's doing, and the pacing has no measured gain of its own. The commit before, in one disturbed trial, also answered all 844 in time, with runs of 0.67 and 0.91 s.
On six busy cores a fresh cluster with the pacing still missed: 57% and 96% in two mixed trials, against 71% and 88% without it. Sockets and calls took about two fifths of the CPU time there.
