# Steps in turn among many machines

## The problem

[On 500 machines](the-full-target.md) a day's lists took about 35 s after the opening, in which the mean node was busy for a third. Each step waits for the slowest machine of a bank or of all.
When the cut-off fell, the run waited 66 s for the bank of 221 alone.

**None of these changes was timed by itself on machines.** The [model of 126 machines](a-day-in-fewer-steps.md) needs more than the four cores that it had, so only its counts are used here.

## A day's lists

| Change | The step that it takes out | Its cost |
|---|---|---|
| A candidate's exact search at home begins with its last probe abroad | One for each wave. It queued behind the other banks' exact searches, which the candidate's own then followed | Home searches for about twice as many. That is one bank's part of 50 |
| From 96 machines in the other banks on, the first wave leaves without exact searches. The 64 that measure the probes come while it is abroad | One | Where probes are very loose, a first wave may be needlessly large |
| There, no later wave searches to spare a disclosure, unless probes are very loose | One for each wave | At most 128 records a wave, of about 3,000 |
| There, up to 256 candidates go to all banks in one trip, in place of 64 | Up to two in a small wave | Their copies |
| A bank whose own list ends under the guide takes a third wave at once | The wait for the slowest bank's second | Two short trips for each bank |

In that model all five together sent 145,179 records in place of 143,071, with the same digest.
An own list of 100 moves by about 1.8% from day to day, and the guide is 2% low. So about six of 50 banks need that third wave. A guide that none falls under would send a third more records.

## A full list in a large bank

    SolverProfile payments 50 150,30,15,10,8,6,5,4,4,3,2 1000000 warm
    # -Ddays=3 -Douter=0.025 -Dcap=1000000

The bank of 150 has 48% of these records, but sent 19 of the first 29,076 candidates: its bounds are tight, and the highest of all go first.
Yet it readied twice its share of each wave, and climbed far under the final cut-off for that, while all others waited. It now begins as a bank of 16, and readies four times what it has sent.

| The bank of 150, up to the fifth wave | Before | After |
|---|---|---|
| Records probed by 64 nodes; by all | 353,196; 63,731 | 60,612; 11,219 |
| Exact searches | 16,199 | 2,475 |
| Open records at its gateway | 401,577 | 102,945 |
| Records that left all banks | 29,076 | 29,079 |

Much of that is only put off. Before the sixth wave it had climbed to about the cut-off of 410, with 221,926 probes by 64 nodes and 6,608 exact searches in all, while the old one had no more to do. Neither run was taken to its end.

**On machines the fall was no faster** ([the trial](the-full-target.md)). The large bank's longest wave at home fell from 38 to 12 s, but it now lifted in every wave, and the run still waited 62 s for it alone.
A lift of under 400 records a node took up to 7 s while its nodes were about a quarter busy. So a lift's own steps in turn are the limit there, and not its work, which is all that we had counted.

## What a gateway's core does for a candidate

We had suspected the gateway's handling of foreign candidates. On one core with a node's flags, 400,000 of them take:

| ms | Opening the seal | Inflating and parsing | Hashing | Encoding for the nodes | Passing the answers on |
|---|---|---|---|---|---|
| Before | 591 | 456 | 160 | 169 | 319 |
| With the processor's AES-GCM | 22 | 485 | 164 | 165 | 314 |

So that was 1.7 s of the 15 that the 221's gateway used, and is now 1.2. The JVM uses those instructions only from optimized callers, and a night has too few batches to make any.

The hub also keeps each candidate's distances in one array for all its rungs. A night's 260,000 lists are 110 MB, and each rung's new ones outlived the young generation. That was not timed either.

## Not built

| Idea | Why not |
|---|---|
| The second wave leaves while the first is scored | The credit says that a wave waits for the last one's verdicts |
| The first wave skips the probes of an eighth | It saves a step, and adds a sixth to the probes on the large banks, whose nodes are the busiest |
| Routes that begin in smaller banks | They spare the large banks' nodes, but add about 125 MB at the hub |
| One index of a bank's outermost records, split by region | A probe would cost one node in place of 221. It must be kept between nights and follow deletions, which is a new design |
