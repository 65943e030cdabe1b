# Synthetic records that any machine can make

## The problem

840 machines must each make their own 5 million of 4.2 billion records, a checker must be able to write
the same records as files, and an audit needs the planted ids without generating anything.

## Choices

- **One random stream a record**, started from the seed and the record's position. One stream a machine
  (not built) would make the data depend on how it is sliced, so that 14 banks of 2 nodes and of 10 could
  not be compared. One core makes 1.5 to 2.2 million `cards` or `planted` records a second and 2.5 to 4.3
  million of `gauss`, depending on the machine's other load. Exponentials use `StrictMath`, so that
  processors agree on every bit.
- **One planted record in each of 1,500 equal stretches**, at a hashed offset. A coin for each record has
  nearly the same distribution, but listing the planted ones would take 4.2 billion tosses.
- **The tie in `duplicates` is made of small groups.** A group of over 50 copies scores 0, so the huge
  groups can't lie across rank 1,000. Forty distant groups of 30 do: 33 fill ranks 1 to 990, whatever
  the size. Ids interleave the banks, so the tie is broken across banks.
- **Parquet pages are written directly**, plain and in parallel, through the library's file writer, and
  not through its record writer, which takes one value at a time on one thread.
