# Searches at home

One terminal had 12 frauds, a bank stored 88 payments there, and its case showed one. An analyst needs all stored records with a value, and a record's nearest, within 3 s at 25 million records a machine.

| Option | Why not, or why |
|---|---|
| An index for each attribute | Every load and compaction would pay for it, and erasure would have one more place to reach. Not built |
| The solver's index for the nearest | It answers for a snapshot, and the record in question is often newer than any. Not built |
| Read the pieces (chosen) | No state. Each row's checksum is verified, since a damaged one could hide a match |

One node with 25 million records of 4 features and two attributes, all in memory, on three cores of a loaded machine. These are whole commands, and `aloof record` took 2.2 s there, nearly all of it to start.

| Search | Seconds |
|---|---|
| A card with 24 or 25 records | 3.3 as the first search, then 2.8 |
| A merchant with 1,937 | 3.1 |
| A merchant with 6.5 million | 3.9 and 3.4 |
| The 50 nearest | 2.5 and 2.4 |

So a search itself takes about 0.2 to 1.6 s. Not measured: 40 features, where the nearest read ten times as much, and pieces that are not in memory. There the nearest will miss the 3 s, and should move to the index.

The access log is never cut, so it gets the attribute's name and not its value, which may be a card's number. The commands ask a gateway and not the nodes, so that no search passes the log.
