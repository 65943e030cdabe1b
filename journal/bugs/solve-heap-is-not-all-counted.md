# A run can still end a process with a small heap

Open. **Found by** models, in [the fix of the ladder's heap](bytes-K21-ladder-heap-and-spent-cap.md) and by reading. The process exits, and no data is lost.

| What is not bounded | Why it stays | Test |
|---|---|---|
| An index that has moved to the heap, since the disk is full, is not in the runs' count | Counting it would refuse runs that now fit, unless a build could wait for room | `NodeSolverTest.soDoesAnIndexOnTheHeap`, which is expected to fail |
| A node's count of a million candidates errs low, and the coordinator has none | A true count needs the JVM's own sizes, and a coordinator could only refuse a run whose records have left | None is cheap. Only a process that runs out shows the error, after a run of that size, and when depends on the collector |
| Each piece of each snapshot takes a few KB | The limit of 10,000 snapshots and the retention bound it | None, for the same reason. No process was seen to end of it |
