# One solver

## The problem

[The waves](waves.md) were built beside the old drivers, which a switch brought back. Together they had 26,000 lines, and the goal is one solver of at most 12,000. The old drivers were to go once the waves let out few enough records. Their last commit is `5a938112`.

## What went

| Step | Lines of `aloof.solve` |
|---|---|
| Both, with the work of that day | 26,426 |
| Without the old drivers, regions, planners and their 17 messages | 16,136 |
| Now, after more work on the waves and the last leftovers | 16,322 |

Single scores were the last users of the old messages. They are now one wave of one batch, through the hub's own calls. Making them a fourth `BankPart` was rejected: it opens a bank's limits for a list, and counts foreign points twice after a failover.
No message to a bank can hold values in the open any more. The index lost its searches for a group's members. [The tests that went](changed-tests.md#when-the-old-drivers-were-deleted) are listed apart.

Stored proofs and hints keep their layout, and a hint's radius is no longer read. `aloof traffic` prints an older record's retired fields by number.

## The goal is missed

Of the 16,322 lines, 10,859 are code. The rest are imports, comments and blank lines. We had guessed that much would be dead or written twice. A pass over the class files for unused methods, fields and messages, and a search for repeated lines, found under 200 lines after the deletion.

| What the rest is | Lines |
|---|---|
| Proofs that last between nights | 2,024 |
| Audits and `classic` | 1,114 |
| The forecast | 639 |
| Keys and sealing | 494 |
| The warm-up's and backtests' local runs | 336 |
| The waves, the nodes' trees, stand-ins, scores and explanations | 11,715 |

So 12,000 would mean dropping a feature or moving its files, and neither was done. One overlap is left: `Shards` asks sections directly and chooses stand-ins, while `Ring` sends through a tree. They handle faults differently, and merging them was not tried.
