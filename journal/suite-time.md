# The long suite's time

It took 26 minutes on 32 idle cores and 33 on busy ones. The reports of the slower run show 85 s of checks and compiling, then 251
classes that add up to 13,232 s, in 8 JVMs that end after 1,885 s.

| Finding | Change | Gain by itself |
|---|---|---|
| The file system's order started the longest class, `BackupTest`, at 1,314 s | `src/test/order.txt` | 1,884 to 1,654 s |
| Three classes with real processes used 1.5, 1.8 and 1.9 CPU-seconds for each second of that run | 11 JVMs | 1,884 to 1,486 s |
| Tests start many short commands, which spend much of their time loading classes | They map the loader's class archive | `loads` 1.8-1.9 to 1.2-1.3 CPU-seconds, `run` 2.3-2.5 to 1.8, in three alternations |

The first two gains replay the reported times, and together come to 1,203 s. That is a floor, since classes slow each other down.

Not taken:

- Alphabetical order needs no list, but gives 1,756 s and starts all the simulations at once.
- More JVMs. `BackupTest` takes nearly three cores on an idle machine, and a simulation beside it 8 or 16.
- The archive for nodes and coordinators. It saves a seventh of a start's CPU, but a coordinator grows by about 10 MB.

The [tests that plant a bug](../docs/testing.md#the-simulation) on random seeds print the one
that caught it, which shows how much of their allowance is left. The rarest [have scenes](loose-tests.md#scenes-in-place-of-luck).
