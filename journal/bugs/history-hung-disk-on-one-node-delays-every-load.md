# A node with a hung disk delays each load by minutes

**Found by** the history tester, a model.

**Showed as** loads of 300 rows that took 131 to 247 s.

**Cause.** A loader waits for any machine that answers pings, and those need no disk.

**Fix.** As for [a leader](history-leader-with-hung-disk-stops-everything.md): the node leaves the network, which ends the
calls that wait for it, and the next machine takes its copy.

**Test.** `DiskWatchTest`, `WireTest` and the history check's `LastingFaults`. The script's loads take 2, 9 and 2 s.

**Cost.** A load that meets the disk in its first moments waits up to 11 s.
