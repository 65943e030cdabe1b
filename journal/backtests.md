# Backtests

Tuning a schema took one run for each attempt, and each run disclosed real records.

## Decisions

None of the alternatives was built.

- **The leading gateway is its own coordinator** (`LocalRun`), and the nodes do the work. Fetching the records to the command
  would not fit a large bank. `BacktestService` is given neither the link nor the disclosure log, so it can't send or log.
- **Nodes have a second solver, behind a call of its own.** Sharing the runs' solver would need a flag on every path that keeps
  something: the index, remembered neighbors, hints, and the run numbers by which `--cold` and idle sessions are judged.
- **The index is always temporary,** also under the schema in force. The stored one would answer in about a second, but a backtest's
  searches would change what it remembers. Blocks that spill go to the index folder unclaimed, so the next sweep unlinks them and a crash leaves nothing.
- **No position is pinned.** Pins are the ledger's snapshots, and one that a lost command left would hold up erasure. A node can open an unpinned
  position until a compaction merges past it, and keeps its pieces from then on.
- **It takes a backup key.** With one feature and one neighbor, scores are differences of values, which a loader must not see.
- **Candidates are limited** to 100,000 beyond twice the list, since every node holds them all. No data has reached that:
  a million `uniform` records end in 20 s. So that exit's test uses a stand-in gateway.

## Figures

28 million `cards` records in one bank of three nodes with 4 GB of heap each, all on five cores of a busy machine. The top 1,000
with 50 neighbors, alternately, 11 times each. All digests were equal.

| | Fastest | Median | Slowest |
|---|---|---|---|
| `run --cold`, from the request to the commit | 5.2 s | 6.3 s | 10.6 s |
| `backtest`, from before the command connects | 5.0 s | 7.1 s | 7.5 s |

The rungs settle about the same numbers of records in both. About 0.4 s of a backtest lies outside the solver: connecting, and
checking that the records fit. Looking up 488,000 known frauds adds about 1.5 s. With 34 rescaled features and 200 neighbors it
took 30 s, and with the gateway killed in mid-work 17 s. A node with 256 MB of heap did 5 million records in 3.7 s.

The table's two clocks differ, since only the backtest's includes connecting. Timed as whole commands, five times each in turn on six cores, cold runs took
6.6 to 8.2 s (median 7.0) and backtests 6.6 to 8.2 s (7.1). Six more turns by their own clocks gave medians of 6.2 and 6.3 s. In a node's profile, checking that the records fit doesn't show.
