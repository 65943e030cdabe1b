# Searches at home

One terminal had 12 frauds, a bank stored 88 payments there, and its case showed one. An analyst needs all stored records with a value, and a record's nearest, within 3 s at 25 million records a machine.

| Option | Why not, or why |
|---|---|
| An index for each attribute | Every load and compaction would pay for it, and erasure would have one more place to reach. Not built |
| The solver's index for the nearest (chosen later) | It is moved to the newest records first, as for a run. We had wrongly thought that it needs a snapshot |
| Read the pieces (chosen) | No state. Each row's checksum is verified, since a damaged one could hide a match. It also gives the nearest where a node has no index of just the asked partitions, or where thousands tie for the last place |

We first timed 25 million records of 4 features in memory, where every search took 0.2 to 1.6 s. A full node's pieces don't fit its memory, and there three of these four missed.
These are requests over HTTP to one node with 25 million `payments` and three attributes, on one core of a loaded machine. For the disk, its pieces were paged out before each request, and its index was not. Both builds gave the same answers.

| Seconds in memory; from the disk | Before | Now | What changed |
|---|---|---|---|
| The 50 nearest | 2.7 to 3.3; 5.7, reading 4.1 GB | 0.2 to 0.5; 0.2 | The index |
| A card with 46 records | 1.2 to 1.4; 2.6 | 1.1 to 1.3; 1.7 to 1.8 | Attributes are fetched eight pieces ahead |
| A merchant with 2,837 | 1.2 to 1.3; 3.9 | 1.3; 1.7 to 2.0 | Also, a piece that is too old to be shown has no times read |
| A merchant with 1.7 million | 1.4 to 1.9; 7.8 | 1.2 to 1.3; 1.8 to 2.0 | The same |

The 1,000 nearest take 0.4 to 0.8 s, or 1.5 from the disk, and the first search after a restart took 1.0. A search by attribute reads 1.1 GB, so on a disk under 400 MB/s it misses the 3 s. Not measured: a search during a night, or in a bank of many machines.

The access log is never cut, so it gets the attribute's name and not its value, which may be a card's number. The commands ask a gateway and not the nodes, so that no search passes the log.
