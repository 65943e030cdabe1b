# Checking 120,000 proofs

## The problem

[On 500 machines](the-full-target.md), once the full list's cut-off had fallen, both lists waited 19 s for the check of the proofs. The coordinator used 11.5 CPU seconds, 5 of them collecting at 1.35 GB, and the nodes were idle.
Each list checked all proofs. Most proofs have witnesses in most banks, so the hub reads millions of small counts, and protobuf made each number four or eight bytes in a growing list.

## The harness

`CheckProfile` makes up 120,000 proofs for 496 nodes in the trial's 50 banks, and takes the real code through one check, without a network. Each has 100 witnesses and 20 records that cite it, one in ten has 2,000 more witnesses, and 2,000 are groups'.
The witnesses follow a run of `payments` in 30 banks, whose median proof had 110 and whose mean one over 500. The number of groups is a guess.

    CheckProfile FOLDER night    # or day
    CheckProfile FOLDER hub      # on one core, with the launcher's flags for a coordinator

| One list's check | Before, either list | Packed: the full list | Packed, and only groups: the day's |
|---|---|---|---|
| The hub's CPU in a new JVM, ms, three runs in turn | 1,606; 1,579; 2,035 | 495; 571; 510 | 87; 77; 76 |
| Its collections, ms | 523; 191; 238 | 37; 41; 40 | 0 |
| It allocates, MB | 1,375 | 315 | 10 |
| Its heap's peak after one check; after three, MB | 425; 1,134 | 109; 197 | 28; 42 |
| To the hub; from it, MB | 40.9; 29.3 | 20.4; 16.9 | 0.6; 0.5 |
| All forks of the 221 add up, ms; MB allocated | 2,204; 2,832 | 720; 243 | 27; 7 |
| One of its nodes counts; confirms, ms | 5.5; 27 | 4.1; 14 | 1.1; 4.2 |

The last two rows are single runs of compiled code. The harness gives the two old checks about 4 CPU seconds at the hub, where the trial had 11.5 with TLS, a slower core and a fuller heap. So it compares designs and predicts no wait.

## What we changed

- **A day's list checks only groups' proofs.** A lone record's proof bounds that record, and helps those that cite it. None of them is in a later day's window. A group's also seats the day's arrivals.
  Each shard picks the handles that it has members of, so no message changed for this.
- **Pages are bytes, read and written in place.** A count of witnesses with one label takes one byte, and a proof's length lets the hub skip it.
- **A bank confirms its own proofs while the hub adds up the shared ones.** Before, its counts waited for that. It was not timed.

Parts age when a snapshot has no use for them, and only those of age 0 are followed through a compaction. If a day's list aged what it hadn't checked, a weekly full list would lose its proofs. If it didn't, they would be kept for ever.
So a table counts the snapshots that checked only groups. The next whole check adds that count, and after 32 the parts go anyway.

No more records leave. These are all that had left after a first run, two more full lists and five days' lists, in single runs that had equal digests:

    SolverProfile W 14 6,3,2,2,1 40000 warm day night day nextday warm nextday nextday
    # -DperBank=100 -Dcap=1000000 -Dseed=7311

| | `payments` | `groups` | `visitors` | `niches` |
|---|---|---|---|---|
| Before | 21,783 | 17,178 | 15,469 | 16,544 |
| After | 21,763 | 17,172 | 15,484 | 16,545 |

We had expected a day's list on `payments` to send 0.5% more. It doesn't, even right after a full list of the same snapshot.

## What lost

**A cap on a lone record's witnesses.** The last ring of one proof in ten reaches into a crowd, and each node then keeps up to 4k of it: 9,000 witnesses on 89 nodes, where 100 would do.
The commit "Cap a bank's witnesses of a lone record" kept about 4k in each bank. We had expected that to cost nothing.

| `payments`, single runs | Parts checked, without; with the cap | Records that ever left |
|---|---|---|
| 56 nodes, 12 days, six nights | 2.96; 1.80 million | 2,510; 2,529 |
| 48 nodes, 20 days, eight nights | 13.2; 8.5 million | 8,311; 8,424 |

The rise came after the cut-off fell, and we don't know its cause. The nodes weren't the limit, so we took the cap out. It may pay at 1,000 machines, where such a proof can have 200,000 witnesses.

| Not built | Why |
|---|---|
| Exchange only what has changed | The hub would have to keep each bank's counts between nights, which it promises not to |
| One check for all lists | The day's would wait for the full list's |
| Count as soon as a bank has opened | The last bank to open also has the longest count |
| Ask the other holders for newer files while the index opens | That took 4 to 35 ms in a local consortium of six nodes |

## What is left

The full list's check still moves 37 MB through the hub, which at the trial's 35 to 45 MB a second is one second, and passes the largest bank's tree twice. We expect 3 to 4 s on such machines.
A day's check is two round trips through that tree, beside the full list's. With many groups, as on `groups`, it costs what the full list's does for as many proofs.
