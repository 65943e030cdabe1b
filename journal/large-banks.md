# The ladder in banks of 60

## The problem

The rebuilt ladder had only been measured on 28 million records, with six nodes a bank. On 720 million, in banks of 60, 15, 12, 9, 9, four of 6 and
five of 3 one-core machines, `niches` was still in its second round after 200 s, with 139 records disclosed. `gauss` had disclosed 2,195 in that time.

We found the causes in the gateways' log of passes (the logger `aloof.solve` at `FINE`), in each machine's CPU time second by second, and in
flight recordings of a few nodes. All times are single runs. Most followed a restart with an empty page cache, and from the fifth on the large bank had
lost one machine. Several changes went in together where a run cost five minutes, so the gains are read from the passes that each one affects.

## `niches`, in the order tried

| What the log showed | Change | Effect |
|---|---|---|
| Full collections of 0.8 s, up to 11 on a machine in 100 s. A heap that kept 5% free grew in steps of 5% | The collector's usual 40% | The pauses of two recorded nodes add up to 3 to 4 s in 120 s |
| The large bank took 30 million niche members in its second round, while small ones stopped after 100,000, and later kept everyone waiting in turn | All banks gather their groups in one round, without any probe | 55 s for that round |
| A node of a small bank spent 45% of its time comparing records with 40,000 nominees | Search one of 32 parts first, and all only on a miss | That bank's gathering fell from 54 to 29 s, with the next change |
| 21 to 38% went to page faults, one row at a time | Sort the rows and ask the system for all at once | The large bank's gathering fell from 55 to 37 s |
| The last pass of a survey probed 28,800 records to offer 146 | It probes 48 a region | 2,880 probes |
| Banks with few groups dug ever deeper for offers that were never dealt, down to a floor of 491 with a final cut-off near 690 | The coordinator says when groups fill the batches | Up to seven passes a round became two |
| Groups with 20 members at home have bounds under twice the floor, counted as ordered, and got exact searches | While groups fill the batches, all tight records are unordered, and none is searched deeper | Exact searches fell from 17 to 5 s a node. Disclosed after 300 s: 33,000 before, over 170,000 after |
| When the groups ran out, banks were asked for 4,475 offers each, and climbed to a floor of 263 to find them | Later batches grow from the ordered candidates only | From unfinished at 480 s to committed at 433 s |

Regions were Voronoi cells of k-means centers. They are now cut by planes at a sample's quantiles, which takes 6 dot products a record instead of 60
distances. We expected even regions, and on the training distribution they are within 30%. But the sample is the first records to leave a shard, which are
the outermost niches, so the fullest of 60 regions still got 1.8 times the mean. We have no figure for the centers.

## Where the 433 s go

| Phase | Seconds | Why |
|---|---|---|
| Index and first bounds | 53 | An empty page cache. It was 34 with a full one |
| Bounds at home | 190 | Gathering, then one or two passes in each of 22 rounds, each waiting for the slowest node of the slowest bank |
| Disclosure | 75 | Banks take turns: 14 exchanges a round, while all nodes idle |
| Probes | 88 | A batch of 32,768 passes through the coordinator's one core and three levels of the tree. The nodes search for a sixth of that time |
| Exact scores | 26 | |

Nodes are busy for about a quarter of the run. The work itself is under 100 s a node, so the goal of two minutes needs these stages to overlap: the next survey
and its turns during the probes of this batch. That is the design without barriers that [we put off](regions.md#barriers-stay), and these numbers say that it was the wrong thing to put off.
The rounds are also set by the rule that a batch is at most half of what has been judged: 13 of them go from 1,000 to 200,000.

## `gauss`

A pass in the large bank takes 3 to 8 s however little it does, since each search by a few queries reads the whole index. A survey took ten passes to put 76 offers in
exact order, and none of them was dealt. A survey now ends once readying has fallen short twice, which made that 5 passes and 39 s instead of 10 and 62 s.
The run then committed in 401 s, of which 298 were surveys. The median node computed for 140 s, so even perfect overlap would miss two minutes: 4.1 million records
need probes of their bank, at about 100 µs on each node that is asked.

Two more changes were built and taken out, in the commit after `535d3d6`. Both made hopeless runs disclose more before they gave up, in the forecast's test
with 60,000 records and caps that add up to 3,600:

| Change | Meant to save | `uniform` | `timestamp` |
|---|---|---|---|
| Neither | | 1,669 | 1,110 |
| Batches grow by half once the cut-off is steady and candidates settle few others | A third of the rounds | 2,755, or 2,167 only near the end | The same |
| A survey starts wide if the shards hold nothing better than the known records | Two passes a survey | The same | 1,944 |

## Hints from the ledger

After all processes restarted, the coordinator had no floor, so each bank first probed 14,400 records on all its nodes and later went 15% under the
final cut-off. A rolling window never had one, since its times change. The floor now comes from the last committed list of a like question.
That was not enough at full size. The first run after a restart took 17 to 21 s against 6: the radii and the salts that key the nodes' notes on candidates are
lost with the coordinator, so every candidate is probed for and searched anew, by code that is only partly compiled. The median node computed for 4.5 s and the slowest for 13.

## One machine got slower

In alternation with 0.1.0 on 84 nodes that share 32 cores, `cards` takes 5.1 to 5.2 s cold against 3.6 to 4.4, and 1.5 s warm against 0.9. A first run of `planted` took 17.7 s against 10.7. We have not
profiled the difference. The warm run has four rounds instead of two, which is the price of disclosing no more than a cold one. Each pass also has more calls, and each block of the
index is now copied and checked as it is read.
