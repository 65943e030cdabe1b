# Replaced rows ended a node at every start

**Found by** the tester of disks, a model.

**How it showed.** A node with `-Xmx256m` took five loads that together replaced its 11 million records. From then on it ended with `OutOfMemoryError` about 20 s after each start.

**Cause.** After a start all pieces are new to the search for dead rows, so one join saw all replaced ids, and its table had no bound.

**Fix, test and cost** are those of [disks-reload-ends-small-heap-node](disks-reload-ends-small-heap-node.md).
