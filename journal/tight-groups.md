# One nominee for a tight group

## The problem

A bank that holds 14 members of a niche sees 14 isolated records, and so do 13 other banks. The old solver disclosed them best bound
first, so all of a niche left in the same batch: 103,450 records for 7,101 such niches, where one verdict each would settle the rest.

All counts are records disclosed in `SolverProfile WORKLOAD 14 6 333333`, seed 1. The old solver gives 2,131 on `cards`, 4,478 on `planted`, 1,198 on
`duplicates` and 3,626 on `segments`. The goals were 13,876 on `niches` and 7,500 on `copies`.

## What was built

Members wait behind the first record of their group. Banks disclose in turn, and each holds back what lies near another's fresh candidate. Groups are offered
in random order. That worked on its first run. What took the time was to keep it from harming other data.

| Step, in the order tried | `niches` | `copies` | Others |
|---|---|---|---|
| Groups always first and in random order; only single records set the floor | Out of memory after 6,400 | 7,121 in 10 rounds | |
| A pass goes at most halfway down, and tight records near the floor count as ordered | 8,613 in 18 rounds | | |
| No tight record sets the floor | 8,586 in 11 | 6,703 | `planted` 4,370, `duplicates` 1,064, `segments` 2,440 |
| Groups first only after their verdicts proved ordinary; until then a nominee keeps places for its members | 8,543 in 38 | 10,149 | `duplicates` 1,048 |
| No places kept after that; a candidate with many twins is measured until it scores 0 | 8,657 in 11 | 6,902 | `timestamp` sets aside all 28 million records |
| A group needs a gap in its distances | 8,593 | 8,697 | `planted` 4,496, `duplicates` 1,250, `segments` 3,864 |
| Banks still hold back near records that have no gap | | 8,656 | `planted` 4,426, `segments` 2,556 |
| Nominees with a twin go first; a verdict from its group ends a record's tightness | 8,578 in 12 | 6,479 in 10 | `duplicates` 1,064 |

## What went wrong on the way

- **The cut-off is junk while groups fill the batches.** The first 1,000 scores on `niches` give 11, and the final cut-off is 535. A beam that ran out of
  niche members then dragged a million ordinary records through the probes. So a pass goes down at most to a third of the shards' highest
  bound, and the beam narrows again when it gets there. Candidates far under the banks' floors also aren't scored exactly: their banks offer them again if need be.
- **A floor that feeds itself.** When tight records near the floor counted toward it, it crept down from 1,900 by about 2% a round, with 1,140 calls a node against 375.
- **Real outliers come in groups too.** `duplicates` has 40 groups of 30. If groups never count toward a batch, ordinary records fill it, and the shards climb deep
  to find them. So the first batch treats a nominee as all its members. That batch is tiny on `niches` (63 records), and its verdicts tell the two cases apart.
- **Dense is not tight.** On `timestamp`, which is nearly one-dimensional, every record has a neighbor within half its mean distance. All joined groups, and were
  let go again one pass after another. A tight group has a gap: neighbors within a quarter of the 50th distance and none up to a half.
- **Almost 0 is not 0.** On `copies`, a probe that finds 45 of 51 copies settles the candidate, but its verdict then carries a margin and settles none of the five records
  that tie next to it. Each such group cost five more disclosures.
- **Holding back near records helps after all.** [An earlier trial](foreign-candidates.md) found that it cost 13% on `segments`. That version gave a held record's place
  to one with a lower bound. Leaving the place empty saves 30% there.

## Banks must not offer the same groups

Every bank's members of a niche have about the same bound, so by bounds all 14 offer the same niches. These were reasoned, and only the last was built:

| Option | Why not |
|---|---|
| All disclose at once, a random subset each | Collisions waste about 6.5 times the share taken, so 10% of waste needs 25 to 30 rounds |
| A shared locality-sensitive hash names one bank for each group | The named bank often has no member, and groups near a hash boundary get two banks or none |
| One bank a round | No waste, but 14 rounds for even shares, and it ruins the order on data without gaps |
| In turn within a round, by bounds | The last bank's offers are all taken, unless each bank readies the whole batch |
| **In turn within a round, in random order** | Chosen. It costs 14 round trips in such a round, and none in others |

## Ties without a margin

A candidate q that scores 0 has k neighbors at distance 0, so a record p nearby scores at most k times dist(p, q), to the bit. But a distance of 0 doesn't prove that those neighbors equal q,
since squares underflow. We first meant to have the banks prove equality. It turned out that p and q alone show whether it matters: `Triangle` has the argument.
