# Small groups that any machine can make alone

## The problem

`niches` and `copies` need groups of an exact size (a niche of 50 would be an outlier, a group of 50
copies would not score 0), spread over banks in a set way. Yet a machine makes its slice without the
others, and at 4.2 billion records there are 2.1 million niches with 430 million members.

## Finding a row's group

Only the last option was built; the others were reasoned about.

| Option | Why not |
|---|---|
| A coin and a hashed niche for each row | Sizes are Poisson, and the count of thin niches is only known by generating everything |
| Members in a bank's last rows | They fall into one slice, and later nights would expire them all at once |
| A running total for each niche and bank | 2.1 million × 14 entries, and 430 million draws before the first record |
| **A shuffle of the bank's rows, and a roster that repeats** | Chosen |

The shuffle (three multiply-and-fold rounds, with cycle walking) turns a row into a member number. The
roster lists the members of 4,096 niches, in 3.3 MB whatever the number of banks or records. Niche g
takes its size and its banks from niche g mod 4,096, and its center and spread from its own stream.
The price is a coarser sample of sizes and reaches: at 28 million records, seed 1 has 7,101 thin niches
of 14,000, where a numpy script that draws every niche freely had 6,902.

At 4.2 billion records, setting up takes 67 ms for `niches` and 39 ms for `copies`. A record took 394 and
551 ns of CPU, and one of `cards` 360 and 531 ns in the same process, on a busy machine: no difference
beyond the noise.

In uneven banks a niche's home, and each member's bank, is drawn in proportion to the banks' sizes. With
equal chances, a bank with 2% of the records would be over a third niches. Copies are dealt evenly
instead, so that the largest bank can't hold 51 of a group.

## Keeping the tie at rank 1,000

The tied records lie 32 from their group, and score 1,600. The tie misses rank 1,000 only if 700
card-like records score more. Among 42 million of those, 15 lie over 32 from the origin, one over 40 and
none over 44. So at 4.2 billion about a hundred lie over 40, and their neighbors lie further out too
(extrapolated, not pooled). At 300,000 records in uneven banks, a brute-force pooling found exactly 300
scores above 1,600 and 15,000 equal to it; the best card-like record had 839.
