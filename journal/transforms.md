# Missing values and transforms

## The problem

Real features have gaps and heavy tails. Every row with a gap was refused, and amounts ruled the list. Each bank could have prepared its
own export, but then all must do it alike to the last bit, and every experiment is a reload.

## Decisions

**An empty value is stored as NaN.** Pieces keep their format, and NaN fits float32, so a gap doesn't widen a piece.

**Transforms are a view of a piece,** made where stored columns are matched to a schema. The index, the solver, the audit and the backtest
read through it and divide by the scale as before. Only explanations ask for the values behind it. An index is kept with its schema's digest, and a
disclosure's fingerprint is of the point that travels, so both follow a change by themselves.

**A schema's message lists only the features that have a transform,** so earlier schemas keep their bytes and digests.

**Taking a stand-in away is like adding a feature.** The version waits until no live record has that gap. The catalog knows only what a piece was
allowed to hold, so it refuses a load by its columns, while an undo's nodes look at the values and name the empty features in its commit. When the nodes
judged those themselves, an undo that was in flight as the bank became ready could bring a gap back.

**The draft keeps a constant column.** It may vary at another bank, and dropping a feature later is free, while adding one is a reload.

## The logarithm

`Math.log1p` and the Vector API's may differ between processors. `StrictMath.log1p` doesn't, but takes 17 ns, and a cold run spends about
1,300 ns on a record. So `VectorTransforms` does fdlibm's operations on whole vectors, and leaves its rare branches to `StrictMath`.

| Nanoseconds to read a row of 40 features, best of 100 on one core with AVX2 | `StrictMath` | Vectors |
|---|---|---|
| No transform | 5 | 7 |
| 8 logarithms, 4 stand-ins and 2 clips | 147 | 30 |
| 40 logarithms, and the same | 703 | 95 |

Cold runs took turns on three local clusters, each with 10 million `cards` records in two banks, on five vCPUs of a busy machine. Every feature had
a scale. The transformed ones held `expm1` of the values, and gaps for zeros, so all three solved nearly the same problem.

| Transforms | Seconds | Median ratio to the plain run of its turn | Range of that ratio |
|---|---|---|---|
| None | 2.8 to 4.3 | | |
| 8 logarithms, 4 stand-ins and 2 clips (14 turns) | 2.9 to 4.6 | 1.04 | 0.97 to 1.42 |
| 40 logarithms, and the same (15 turns) | 2.9 to 5.1 | 1.10 | 0.92 to 1.49 |

The turns come from two series, whose medians were 1.03 and 1.06 for 8 logarithms. By the first table the two schemas should cost 2% and 7%. So the aim
of 5% holds narrowly for such a schema as banks draft, and not for a logarithm on every feature.

## Logarithms by row

Those figures are of logarithms taken column by column. A profile then showed that walking down the columns cost as much as the logarithms,
and that reads of single rows, which used `StrictMath`, cost nearly as much again. Now the values are packed row by row, and a single row fills vectors too.

| Share of a node's samples that are in `Transformer` | By column | By row, two profiles |
|---|---|---|
| 8 logarithms | 3.4% | 2.7%, 2.9% |
| 40 logarithms | 11.8% | 5.0%, 5.4% |

Each profile is of three backtests of 28 million `cards` records in three nodes, on six cores of a busy machine with AVX-512. The digests were equal. With 40 logarithms the
problem is harder, and takes 8.4 s where the plain one takes 6.1 s, so against that the cost is about 7%. Four fifths of it are now the logarithm itself.
A single row of 40 logarithms takes 160 to 190 ns, down from 820 to 1,050. Bulk reads with 8 logarithms gain nothing: 34 to 52 ns a row against 27 to 42.

Not built: the index needs only float32, so a cheaper logarithm would do wherever both ends of its error round alike.

## What the property test found

Under a stand-in, most records of a small bank were equal, and a pass could end just as the cut-off rose over all that was left. It then reported
nothing open and no rest. Later passes were skipped as idle, so the bank never rested and the run never ended. Now only a resting bank is idle.
