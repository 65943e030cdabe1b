# Refusing wrong units

## The problem

One bank's day in cents drew a warning, loaded, and took 151 of a list's 200 places. Schedulers read exit codes, and no warnings. But a false refusal stops a night's feed, so the rule must pass a peak day.

## Options

All were reasoned. Only the last was built, and `UnitCheckTest` has the cases below.

| Rule | Why not |
|---|---|
| Refuse on the existing warning: a size 8 times off, or a mean 6 deviations off | It refuses `day_of_year` on 1 January, and a group of records that lies far away |
| Compare with the running profile in the catalog | It remembers deleted records. A bank that has replaced all its data would be refused for months, and one that was loaded by `--generate` has no profile |
| Compare deviations | One stored day in cents among 100 raises the deviation tenfold, and hides the next |
| Ask the nodes for a sample at each load | It reads 1,000 scattered rows for each loader, on the night's critical path |
| **The profile screens at a factor of 4, and a sample of stored records decides at 20. The spread must have moved with the size** | Chosen. An ordinary load makes no further call, and one with `--accept-drift` none either |

At 20, hours for days are caught, and a bank that holds as many cents as euros takes both, which are 10 off.
The sample's answer has only sums of binary exponents, since a loader's key may read no values.

A feed reads all its old rows at each load, so a day in cents was a hundredth of what was judged. Versioned loads are therefore judged by the rows that they take.

## What it misses

A factor under 20, such as miles for kilometers. Until 0.6.0 also [one wrong file among many](bugs/chase-one-file-in-cents-fills-list.md), and [a load that matches deleted records](bugs/chase-deleted-cents-disarm-unit-check.md).
