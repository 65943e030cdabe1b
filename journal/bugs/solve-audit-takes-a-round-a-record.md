# An audit of long own lists takes a round for each record

**Found by** the solver's tester, a model: `--top 1 --per-bank 100` took 344 rounds in one process. With thousands of places an audit would meet its deadline.

**Cause.** An audit's round had `top` candidates, though every entry of every own list must be scored.

**Fix.** Rounds grow to an eighth of the candidates so far, and at most to `top` plus `per-bank`. A full-sized first round would have let out much of the random sample, since own lists have no floor at first.

**Test.** `SmallTopTest.anAuditOfLongOwnListsTakesFarFewerRoundsThanTheyHavePlaces` counted 300 rounds before.

**Cost.** The last rounds of such an audit may let out a few records that a smaller round would have spared. An audit without own lists is as it was.
