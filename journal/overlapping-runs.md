# One index for runs that overlap

## The problem

A node with 50 million records in 4 GiB [ran out of memory](larger-than-memory.md) when an abandoned cold run resumed beside
a new one. Each built an index of 3 GB. A warm run that arrived during a build started a second one too.

## Options

These were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| A run waits until the other has ended | Two nodes can see the runs in different orders, and then both runs wait for ever |
| A cold run borrows the index of any open run | A node may hear late that a run has ended. The next cold run would then use earlier work, which `--cold` promises not to |
| Refuse a second cold run | An abandoned run would block the night's |
| The later run builds, and the earlier one moves to its index | Kept |

## How it works

Runs open a shard in turn. An index records the newest run that the node knew of when its build began, and a cold run may use
it if that is the same run or a later one. Before a rebuild, the node drops the other runs' state for that shard and waits for
their steps in progress. Their next step finds the node as if it had restarted, which the protocol already handles.

The earlier run repeats its climbing on that node, and the two share the neighbors that either finds from then on.

Two snapshots can differ so much that no index serves both. Each run would then evict the other without end, so a shard is
evicted at most once for each new run, and such a pair still holds two indexes. `NodeSolverTest` covers these cases.
