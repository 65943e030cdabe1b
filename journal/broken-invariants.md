# A bug fails its run

## The problem

A gateway answered any exception as an outage, and the coordinator retried it until the deadline: six hours by default, with the
reason "still working". Nodes already replied that an invariant was broken, but the gateway turned that into an outage too.

## What crosses the link

| Option | Verdict |
|---|---|
| The exception's text | No. A library's message may hold a record's values |
| One more fault code | Not enough. The operator could not tell a lost record from any other bug without the bank's logs |
| **A code for each check**, and one for all other errors | Chosen. The coordinator words it and adds the bank's name |

Four kinds of exception are not bugs: an outage, a refusal, a stopping process and an I/O error. All others are. That risks failing a run
over an error that would have passed, but the state behind it is in doubt, and the next run starts afresh.

Found by reading, and closed in the same change: the report of a bug could be lost with the link, or overtaken by the outage that it causes
in a shard's other calls, so nodes and gateways repeat it while the run lasts. A bug in pinning a snapshot, an answer of the wrong kind, and
a message over the size limit were all retried for ever too.

## What the history check missed

With a lost record planted in real processes, 9 of 43 runs failed with the right reason, and the checker reported one violation. It excused a failed
or refused run whose snapshot a bank had lost, and the check ends by emptying a bank, which loses every snapshot. Now only a refusal is
excused, and only after the loss. The check's data also got tight groups, so that records move to other nodes' regions.

## The audit's floor

The coordinator took an audit's floor from the scores of its suspects, and the solver's own test passed them in. The real client cleared
them, so the floor was always 0. Sending the scores would add 9 bytes an entry, and push the longest lists past the plan's 8 MiB. The plan
now carries the one number, and its test uses real processes.
