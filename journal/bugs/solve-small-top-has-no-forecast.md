# A hopeless run with a small top spends its cap

**Open.**

**Found by** the solver's tester, a model. `--top 10` without a long tail spent a cap of 7,483. No list is wrong, and no limit is passed.

**Cause.** The forecast needs a listed score that the candidates to come will not push off the list. It reads every count in the run's favor, and with few places any next candidate may replace them all.

**Why it stays.** A bound on the future cut-off would need a guess at the tail of the scores. A bolder forecast has [given up on runs that fit](solver-forecast-gives-up-on-easy-run.md), which is worse.

**Test.** `SmallTopTest.aRunThatNeedsFourCapsGivesUpBeforeItHasSpentOne`, a known bug.
