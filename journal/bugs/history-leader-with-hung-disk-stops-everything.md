# A leader with a hung disk stops its site

**Found by** the history tester, a model.

**Showed as** no commit for as long as the disk hung, while status said `ok`.

**Cause.** Heartbeats need no disk, and only a write that fails was noticed.

**Fix.** `DiskWatch` syncs one byte each second. After ten seconds without an answer the process closes its sockets and fails
every call, in and out, with that reason, until the disk answers. Its site then treats it as down, and needs no other rule.
The seconds are the process's own ticks, so a pause isn't blamed on the disk. The byte is overwritten in place, because a new
file each time would make ext4 commit its journal, and with it a load's pages.

Stopping only the Raft heartbeats would have left [the loads' wait](history-hung-disk-on-one-node-delays-every-load.md).

**Test.** `DiskWatchTest`, and `WireTest` for the sockets. The history check's `LastingFaults` hangs every sync of a real process.
We had thought that this needs root, but an agent that is attached to the JVM can do it. The script's runs commit after 12 and 13 s.

**Cost.** One small sync a second in each process. A disk that takes over ten seconds for it counts as down for the rest of that wait.
A folder inside the data folder that is mounted from another disk is not watched.
