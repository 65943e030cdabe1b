# Late records

## The problem

A model that tried 0.6.0 as a head of fraud would, loaded a payment from Friday on Sunday. It scored 170 against Friday's cut-off of 109, and no standing list had it.
Cards clear late every night. So a day's list has to take in what came since the list before, without listing again what that one has judged.

## Telling which rows are late

| Option | Why not, or why |
|---|---|
| Keep each row's load position through compactions | 8 bytes a row, a new format, and nothing for the rows that are stored already. A position also can't tell a correction from the same row loaded again, or from an undo that brings the old row back |
| Take the pieces that lie after the earlier snapshot's position, and look each id up in the older ones | Compactions never merge across a pin, so this needs no new format. But each look-up tries every older piece of that week |
| Compare the two pinned snapshots (chosen) | The rows that are live in only one of them follow from the pieces' names and dead rows, which a node has anyway. Only those two sets are joined, by a hash of id and time |

The first guess was that the positions had to survive compaction. They don't: the question names a snapshot, its pin keeps all that it held, and a run is refused without it.
So backups, restores and old formats needed no change. The comparison uses no position of a piece, and a compaction between its two reads only makes it slower.

A node kept the dead rows of its newest snapshot only, so reading last night's would have joined all its ids again. It now keeps those of the newest four.

## What it costs

One node with 24 million records of 4 features and random ids, and a day of 791,000. It had three cores, beside browser tests and a loaded machine. The figure is the CPU time of opening the shard, which includes the comparison. Each pair of runs is on one snapshot.

| Loaded since the snapshot before | Without `late` | With `late=7d` |
|---|---|---|
| The day, 42,000 late rows of the seven days before, and 8,000 corrections | 0.015 to 0.022 s (four runs) | 0.085, 0.18 and 0.19 s |
| The same on the next night | 0.017 s | 0.053 s |
| The day, and 4.4 million rows of those seven days again, unchanged | 0.04 s | 6.9 s, and none is late |

The second night's whole run took 2.0 s without and 1.7 s with, in that order. A feed that sends its whole week again pays about 1.5 µs a row, since each row's values are read twice. With 40 features that will be more. It was not measured.

The marks and counts take one more call to each shard, when the bank certifies. A bank's own list keeps its marks at home, under its salted digest.

## The schedule

| Question | Decision |
|---|---|
| A missed night | The window begins where the last list ended, and `late` shrinks by as much. A field of its own for the missed hours would have made the night a question that nobody can type. Keeping all 7 days would have reached back 14, past what the banks have agreed to |
| The last list's snapshot is lost or retired | That night has no late records, and says so. An older snapshot would miss nothing, but would list whole days again and crowd out the new one. Refusing the night would refuse every later one too |
| Consent | `late` rides on an agreed question as `per-bank` does. The leader checks the reported policies each night, so no schedule has to be set again when the last auditor agrees |

Left open: if a bank's loss of that snapshot is first known after the night has begun, the night's `day` is refused, and the next one takes its hours in but not its late records.
