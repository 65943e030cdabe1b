# What `gauss` costs on a large node

## The problem

With 2 banks of 3 nodes of 5 million `gauss` records, a cold run took 27 core-seconds per million on 32 vCPUs of
Zen 3. The cost model took 15. No cell can be skipped on such data, and a tenth of all records needed a probe.

A probe of four cells took 21 µs, of which about 2 were arithmetic. The rest was choosing stretches, fetching them for
one or two queries each, and keeping the finds. Exact searches came second: of 8,400 for the whole run, 3,650 were
home searches for records that were never disclosed.

Unless stated, figures are from `SolverProfile gauss 2 3 5000000 ladder`, or from one such node climbing alone on one
thread, on a busy Zen 5. Times drifted by a quarter between sittings, so only those in one table compare. Counts repeat.

## One batch for all cores

Each core used to probe a batch of its own, and to bound the memory those shrank as cores grew. Now the cores deal
out the stretches of one batch, in three waves of a 64th, an eighth and all. Where most rows are within the radius, a
stretch is measured whole and only its best rows are offered (`Harvester`).

| Tried | Result |
|---|---|
| One wave | The same on `gauss`, but 4,000 probes of 32 cells on `planted` took 137 ms against 86 |
| Stopping a probe between waves once its bound is under the floor | 1.30 core-seconds per million against 1.18 without. Each further wave fetches its stretches again |
| A first radius of 1.03 or 1.05 times the bound so far | 5% and 2% off the climb. It needs a retry where it is too tight, so not kept |
| Stretches of 128 rows | 9% slower |
| Ranking the cells of a third as many branches | No change |
| A radix sort for the items that a rung takes | 2% off the climb; not kept |

## Cells lend their inner rows

Arithmetic being nearly free, we looked for rows that all of a cell's records could share. This table counts the
records that stay over the cut-off, of 55,863 in 60 cells.

| Rows looked at | How many | Open records |
|---|---|---|
| The cell's innermost | 256 | 9,038 |
| The whole cell | 930 | 4,898 |
| Those 256, and the innermost 64 of the 32 nearest cells | 2,250 | 2,049 |
| The same with 128 | 4,300 | 1,342 |
| Of those, the 2,048 nearest the center | 2,048 | 1,603 |
| Of the innermost 128 of 512 cells, the 1,024 nearest the center | 1,024 | 2,007 |

On paper we had expected the last to match a probe, which leaves about 550. Picking single rows only halves the rows
needed, and takes a gather, so `Pool` borrows whole blocks. Aiming at the mean of the open records instead of the center
changed under 5%.

| Lenders | Own cell | Near cells | Whole climb |
|---|---|---|---|
| 8 | 0.39 | 0.63 | 1.88 |
| 16 | 0.56 | 0.50 | 1.92 |
| 32 | 0.87 | 0.46 | 2.23 |

We took 12, and no more than the cell has records to bound. Probes fell from 2.8 to about 1 million.

We guessed that cells overlap only on `gauss`, and let a cell borrow from any center within its median radius. But `cards`
then spent 0.05 to 0.075 core-seconds per million on that rung, for 0.033, and settled little more. Now a cell needs eight
records to bound, and a lender's squared distance must be under 0.65 of the squared radius. That costs `cards` 0.043,
and saves it about as much in probes. At 0.4, `gauss` needed half as many probes again.

## Exact searches wait for the last leaders

A survey searched each pass's leaders exactly, to get a bar. The next, wider pass overtook most of them. Now a deep probe
sets the bar, and the searches wait until the nodes hold nothing over it. Needless home searches fell from 3,653 to
228. With AVX2 and the larger tiles below, searches fell from 2.40 to 1.10 core-seconds per million, and probes rose from 0.77 to 1.41.

| Waiting | Result |
|---|---|
| Always (commit 27cbb86, for large nodes) | With 14 banks of 2 nodes of a million, 300 calls a node for 179, and no less work: once the cut-off has settled, a record over it is searched anyway |
| Also on small nodes | Twice the calls and no gain, since a deep probe sees most of such a node |
| Only before the first cut-off | 2,901 needless searches, since that cut-off is too low |
| On large nodes, until twice `top` are judged | Chosen |

The gateway must know from its first pass that cells can't be skipped. So each node reports how many of its records
their block's reach can't rank behind those that it has just handed over.

## The sieve

With AVX2 a tile had half the rows, and so twice the work on limits for each distance. It now has 256 rows at either
width. A scan also starts with whole tiles if most queries stayed to the end of the last cell.

We reasoned about three more ways and built none. Sifting by each query's 24 largest features gives up the shared loads.
Winograd's inner product trades multiplications for as many additions. Two features in one 16-bit product leave too few bits.

## Where that leaves a run

    ./aloof bench gauss --banks 2 --nodes 3 --records 30000000 --seed 5511 --steps cold,cold

These are single runs on 32 vCPUs of Zen 3, each on a fresh machine. The later build also has other changes, to the
index and the JVM's flags.

| Build | Run | Seconds | CPU/M | Peak MiB |
|---|---|---|---|---|
| The cost model, one thread a node | | 85, without its index | 16.2 | |
| `db90461`, with the shared batch and lending | Second | 24.8, 37.1 | 21.0, 23.6 | 2,093, 3,010 |
| `2b93e58` | Second | 19.5 | 16.3 | 1,847 |
| The same with `-XX:ActiveProcessorCount=1` | First | 55.5 | 10.7 | 1,776 |

So half as much CPU again goes to having all vCPUs busy, which the cost model never has. We take them to be pairs that
share a core, since the profile shows no waiting on locks. The sieve's and the float32 dot products are 38% of it.
Giving scanners a plain array of the radii took the loop that admits visitors from 4% of the CPU to 1%.

On Zen 5 with AVX-512 the model gains more than we do: 6.5 against our 9.5 with all vCPUs busy. We did not profile that pair.

## Nothing more is kept for the next night

We planned to keep each record's count and sum of near rows, and to take the deleted rows out of them. Once a run started
from [last night's cut-off](next-night.md), the three cell rungs took 0.055 core-seconds per million on the next `planted`
night, where a cold run took 1.2 in all (4 banks of 2 nodes of a million). That was too little to pay for it.
