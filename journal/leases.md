# Leases: a night that costs what changed

## The problem

With [hints](hints.md), a `niches` night on 720 million records took 171 s against 398 cold. It sent all 190,000 nominees again, 883 MB, and 5,711 of them were new. Every node measured every nominee,
and all 73 million members of tight groups climbed and moved to a region, to learn what was known the night before. At full size that is over a million records a night, near the default caps.

## The two designs

Both ran on 144 one-core machines, on the same generator with different seeds. The first is commit `defb4a9`.

| | Send the same nominees again | Leases |
|---|---|---|
| A night | 171 s | 18 to 23 s |
| The median node's CPU | 63 s | 6 to 9 s |
| Records sent, of a cold run's 184,000 to 195,000 | 189,503 | 19,000 to 20,400 |
| Of those, new | 5,711 | 1,100 to 1,300 |
| Between sites | 883 MB | 92 to 98 MB |

On `niches` leases win on every line. Hints stay for lone candidates, for ties and for the widest groups.

## The search that does it all

We first meant to keep leases in the regions, where a group's members meet. But a witness has to be counted where it is stored, and the gathering was itself half of a night. The search for a nominee's group already visits every
shard. So the shard now remembers what it found, and the verdict settles those records in place. That serves the cold run too, and a lease is just that memory, kept.

It needed a search that misses next to nothing, since a bank whose members are all missed sends a new nominee the next night. On a node of 5 million records, against an exact search:

| Cells | Chosen by their centers: found, µs a query | Chosen by the tree's planes |
|---|---|---|
| 2 | 84%, 15 | 99.3%, 11 |
| 4 | 91%, 14 | 99.92%, 13 |
| 16 | 96%, 32 | 100%, 30 |

We had assumed that a record lies in the cell with the nearest center. The tree decides at its upper forks first, so it often doesn't. With the first rule the first night on 8 million records let out 982 new ones. With the second, on 28 million, 102.

## What a lease holds

| Choice | Why |
|---|---|
| A count and a sum of radii, not a largest radius | A new member becomes a witness at twice the radius. With a mean, one such member doesn't widen the bound for all. Leases then fail one by one as they widen or thin, so no early renewal is needed |
| Digests of id and values, beside the row numbers | A compaction renumbers the rows on all nodes at about the same time, which would have cost a cold night. It takes 16 bytes a witness |
| Terms are set at the end of the run | We first set the least radius from the nominee's own bound, since a cold run has no cut-off while it judges groups. The first property test had groups far from everything, and none of their leases served |
| A bank's own lease lies around the members' mean | Members are nearer their mean than each other, by a factor of 1.4. With a member as the center, 9% of the groups were too wide, and 3 million records went to their regions each night. Exact distances to a member would have done too, but would locate it after it is erased |
| A host's distance is measured from the stored values | The index's margins stayed in the radius for good, and three members of a leased group left again |
| The confirmed bound is (k + 1) times the mean radius | A reviewer showed that the tighter k·s / (n − 1) told each bank the group's pooled size |

A mean may not leave its bank, so shared leases stay around a nominee, and the widest don't serve: 8% of the groups at 720 million, and 15% at 28 million, where the cut-off is lower. They are sent each night.

## The cold run

The first version took 186 and 221 s against 398, with the median node busy for 71 s. We had reckoned on 70 to 90 s. Two things were wrong in that reckoning.

- A search for members costs 13 µs in a batch of 16,000, but the nodes spent 25 s on about 400,000 of them. Regions send small batches, and the core is shared.
- Every step waits for the slowest of 144 machines. That one computed for 103 to 141 s.

| Tried next | Seconds | Disclosed | Verdict |
|---|---|---|---|
| Set aside a random 32nd of a wider window, since the best bounds all belong to the same few groups | 254, with loads beside it | 184,838 | Thin groups were found five times sooner, but the long first climbs made a slow machine look lost |
| The same, with a floor at a third of the first groups' bounds | Cancelled at 285 | 242,919 | The floor was 380 for a cut-off of 688. The climb's look-ahead probed ordinary records by the million |
| The same, with the look-ahead mended and the floor from the mean of 1,000 groups (`036577a`) | 207 | 192,035 | No gain, so the sample was taken out |
| Best first again, and no probe for a nominee that it is unlikely to keep at home | 178 | 192,314 | 4% more left than in the first version, so every nominee is probed again |
| With those probes (`2283f44`) | 252 | 194,731 | A machine of the large bank was lost around that time, so this settles neither the time nor whether the probes save records |

We suspected the turns, and timed them: a gateway takes 0.2 to 0.5 s for 5,000 records. The credit and the slowest node's 1.3 s for each batch set the pace. The candidates double every 9 s, and so need a minute to get under way.

Members must still arrive before a small population's nominees are chosen. Without that wait `copies` disclosed 11,000 to 12,700 records instead of 6,000: the outermost members come first, and settle nothing.

## What is left of a night

- **Counting and confirming** take 3 to 8 s, beside the 14,000 wide groups.
- **New members** look for a host on their own node, then on 8 nodes, then on all. With all 60 at once, the large bank's first pass took 12 s.
- **A group with 30 to 50 members at home** is often settled by a probe and never leaves, so it has no lease. Its members come to their region each night: a million records in all.
- **A stand-in has no leases,** and the node that it stood in for gets none from that run. One such node made a night take 194 s. Seating each of its members by its own search, and giving the last shards the whole beam, made that 64 s.

The last day's list of `niches` took 77 s and disclosed 46,034 records when it was first asked. It gains next to nothing from the full list's leases, and we have not found out why.
Three nights on a later build, with one of the large bank's machines lost, took 48, 29 and 110 s.

## Ties, twice wrong

A lease's bound has a margin, so it can't settle a record that ties the cut-off. Only the verdict 0 of an actual candidate can. We broke that twice, and the lists stayed right both times: only the counts showed it.

1. A record went to its region with the lease's bound, and the region looked for a verdict only as far as that bound reached. The first `plans` night on 720 million records took 42 s and let out 2,528 new records. The record now keeps its own bound for that search.
2. We leased groups of equal records, and sent their nominees again as well. Once a nominee was deleted, the lease kept all other members at home, so no successor came, and the group's 76 tied neighbors all left, for good.
   The test of an unchanged snapshot passed. Equal records now get no lease (`7feff2a`).

| 1 million records in 5 banks, nights 2, 3 and 4 | Hints alone | Equal records leased | Not leased |
|---|---|---|---|
| `plans`, sent | 2,326, 2,093, 1,852 | 2,130, 2,331, 2,764 | 1,422, 1,422, 1,425 |
| `plans`, new | | 564, 440, 689 | 279, 243, 259 |
| `copies`, sent | 4,352, 4,178, 4,106 | 4,424, 5,485, 6,484 | 3,359, 3,413, 3,261 |
| `copies`, new | | 1,330, 1,325, 1,212 | 243, 324, 74 |

A deleted nominee still lets some of its neighbors out, probably because they are offered before its successor's verdict is in. On 715 million records three nights of `plans`
let out 189, 362 and 456 new records, where hints alone let out 11 to 24. They took 20 to 26 s against 7 to 10, though with a machine lost and the load barely over. So on this data the run with leases is still the worse one.

## Sixty nights

    ./aloof bench niches --nodes 1 --records 28000000 --seed 51733 --steps cold,next:60,cold

The cold run disclosed 8,515 records. The mean night sent 3,186 and the worst 3,404. Of those 53 were new on average, and never over 100. Nights took 1.2 to 2.3 s, and the last list was the cold run's.
`gauss` ran for twelve nights only. It let out 331 to 585 new records a night against 23,067 cold, but all that it sent crept from 23,409 to 25,085.

## `gauss`

Leases do nothing for it: a night takes 101 s, of which the median node spends 14 in pools, 16 in its own probes and 29 in probes for others. 335,000 records a node need a probe, and each would need some 55 witnesses.
A lease with exact radii for each would take 200 MB a node, and would lapse within ten nights. We did not build that. Its new records are few already, 2.6% of a cold run's.
