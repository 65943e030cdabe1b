# What a node carries from one night to the next

## The problem

The nightly run is the main job, and only 2% of the records change between two of them. The target is a
third of the cold time. With only the index kept, the next night took 76% of it on `cards` and 86% on
`planted`: the index was 40% of a cold run, and every bound was earned again.

A bound can't be carried, since a deletion raises scores. But the distance between two stored records
never changes, so the neighbors that gave a bound can be, if each is checked against the new snapshot.

## Options

| Option | Verdict |
|---|---|
| Nominate last night's ids first | Not built. With 2% deleted, 980 ids make no cut-off, and a bank's bar in the first survey is already near the final one |
| Keep references only, and measure them again | Not built. About 58 random reads a record, against 40 to 110 µs for the probe that they replace, and far worse from disk |
| Keep references with their distances, for records that were probed | Built: `index.Memory` |
| The same for the cell rungs | Not built. They are a tenth of a warm run, for eight times as many records |
| Nodes keep their answers about other banks' candidates | Refused. The distances could locate a foreign record long after its run |
| The coordinator keeps each candidate's distances, and banks answer only for what changed | Not built; see below |

A search looks for a sixth more neighbors than it needs. Without spares, 64% of lists of 50 lose a member
in one night. An entry is dropped once too few are alive, and its record climbs again. New records don't
enter old entries, so a carried bound only loosens until an exact search refreshes it.

The gateway's probes for its own bank's records are remembered too, on every node that they reach, under
a digest of the values. Keyed by the values themselves, a trial of 840 nodes in one 30 GB heap took twice as long on
the second night as on the first, which we put down to the collector. A node's memory stops at 48 MB.

## Results

14 banks of 2 nodes of a million records, in one JVM on 12 busy vCPUs. The figures are the nodes' elapsed
seconds per million records, so only their ratios count.

| Rung | `cards`, cold | Next night | `planted`, cold | Next night |
|---|---|---|---|---|
| Cell rungs | 0.16 | 0.06 | 0.27 | 0.25 |
| Near cells and own node | 0.32 | 0.02 | 0.84 | 0.06 |
| Probes | 0.12 | 0.11 | 0.68 | 0.53 |
| Exact searches | 0.41 | 0.45 | 0.70 | 0.67 |
| Whole run, seconds | 3.5 | 1.5 | 4.8 | 3.1 |

**The first version saved nothing on `cards`.** Remembered records skipped their rungs, and the same beam
then lifted the next best instead: 164,000 records were probed where a cold run probed 73,000. Until a
bank has a bar, nothing told a node to stop. A node now climbs in two steps, and lifts nothing that ranks
under the last of the beam already at its top. Allowing four steps, and four times the work, made cold runs
dearer and saved no call.

Starting each survey at the width where the last one ended changed nothing (37 calls a node both ways
on `planted`, 130 against 128 on `gauss`), so we took it out.

## What was left

On real processes, `cards` took 2.09 s against 4.03 s cold. Of that, 0.94 s was every bank probing and
scoring the 2,100 candidates, the same work each night.

The coordinator could have kept each candidate's merged distances with some spare, and asked banks only about
their new and deleted records. We left it because a published score would then rest on last night's answers and on each node's
account of what changed, through compactions and stand-ins. [Notes of searches](search-notes.md) and
[guesses from the last run](precedent.md) remove most of that work, and every distance in a score is still computed in the
run that publishes it.
