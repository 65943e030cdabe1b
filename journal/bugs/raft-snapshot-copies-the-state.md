# A Raft snapshot copies the state three times

**Found by** the tester of load, a model. With 198,000 long notes, a gateway that is sized for 4 GiB reached 4.2 GB resident. None was seen to end.

**Cause.** A snapshot saved the state, and then copied it into one array and again beside its checksum. Each scrub, once a minute, read it back as three copies, and its check of the device held three at once.
All members take their snapshots at about the same entry.

**Fix.** The file is written and checked as a stream, in the same format. The check of the device stops at two copies if they are equal.

**Test.** `SnapshotFilesTest` counts the bytes that a write and a check allocate. It found 174 MB for a state of 34 MB before. The tester's case was not repeated on processes.

**What is left.** Reading a snapshot, at a start or for a follower, still makes three copies. A backup makes two, and keeps one until it is fetched.
