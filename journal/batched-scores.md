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

## 400 a second, and no needless snapshot

Each batch cut a snapshot, and members may keep 10,000. At four batches a second that is 40 minutes. The goal was 400 scores a second with the slowest 1% under 1 s, and a snapshot only after a change.

| Who knows that nothing has changed | Verdict |
|---|---|
| Each bank, asked before each batch | Not built. It costs a trip and a Raft read in every bank, and adds only changes that were never acknowledged |
| The ledger, by its marks | Not built. A bank that was put back, or a restored ledger, has marks that look unchanged |
| The leader, by each bank's reports over a link that is older than the snapshot | Chosen. A change is acknowledged only after its report, and whatever else could matter ends a link. The ledger checks the members, the schema and the retention |

A keep rule expires records with each pin, and no report says that a bank has one. But its pins then lie past its last reported position, and such a snapshot serves for only ten minutes.

A profile on three cores then showed two more costs. Each request looked its record up by itself, with a Raft read. And every bank walked through the day's runs for each batch, to count the member's scores: 2% of the CPU after 300 batches, and growing with each.
Lookups now share their trips, and the walk is made every ten minutes, or near the limit. With 3 banks of 1 node and the client on those cores, the two together took 64 callers from 179 to 248 scores a second, and 256 from 310 to 501. These are single runs, and the two were not timed apart.

    mvn test -Dtest=ScoresBenchmark -Dseed=482113 -Dseconds=10

That asks `POST /v1/scores` with 64 tokens, since one may ask ten times a second. There are 3 banks of 3 nodes with a million `cards`, on 32 vCPUs of an AMD EPYC. All 70,000 scores were those of brute force. These are three runs in turn:

| Callers | 0.6.0: scores a second | Slowest 1%, ms | Now: scores a second | Slowest 1%, ms |
|---|---|---|---|---|
| 1 | 4, 5, 5 | 307, 249, 246 | 6, 6, 6 | 209, 242, 199 |
| 64 | 114, 144, 143 | 641, 557, 516 | 176, 188, 182 | 477, 392, 435 |
| 256 | 300, 438, 423 | 1,282, 1,065, 971 | 495, 554, 507 | 826, 764, 791 |
| 400 requests a second | 305, 389, 390 | 3,247, 641, 594 | 391, 391, 389 | 446, 449, 453 |
| Snapshots, with the first list's | 168, 206, 210 | | 1, 1, 1 | |

The last rate includes the wait for the last answers. The host was busy during the first pair. So the goal is met, but on so quiet a machine 0.6.0 mostly met its rate too: the 39 a second that set it came from seven busy cores.
64 callers who each wait for their answer can't reach it. A lone batch takes 165 ms, with about eight durable writes in a row, and they fall into two crowds that take turns. Hours of such traffic, and more than three banks, were not measured.
