# Loading every record again ended a node with a small heap

**Found by** the tester of disks, a model.

**How it showed.** A node with `-Xmx256m` and four cores took 11 million records. A second load of the same ids ended it with `OutOfMemoryError`.

**Cause.** `IdJoin` kept a hash table with 32 to 96 bytes for each id that occurs twice, for as many partitions at once as there are cores.

**Fix.** Each piece's keys rise, so the join now merges the pieces, and holds one key of each. The table is gone. Passes over slices of the keys would have bounded it too, but each would read all candidates again.
The join's filters, at four bytes a key, are left out where all cores' would take over an eighth of the heap. A compaction's plan no longer makes a column of origins for a piece whose rows all have the same.

**Test.** `IdJoinTest.itIsDoneWithEachKeyBeforeTheNext`. The older cases compare the matches with a map's.

**What stays.** While a load can be undone, the plan of a compaction takes 16 bytes for each id that it replaced, in one partition at a time.

**Cost.** Each row that passes the filters takes a step of a heap of pieces, in place of a look-up. That was not measured.
