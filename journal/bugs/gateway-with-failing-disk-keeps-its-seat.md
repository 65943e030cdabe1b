# A gateway with a failing disk kept its seat

**Found by** a tester of restores, a model, by reading. Then shown on release 0.5.0, with real processes on ext4 images.

**Showed as** a bank of five that stayed `AT RISK` with two voters, after one gateway's file system was shut down under its running process. Its records were [copied](chase-dead-disk-is-never-replaced.md), but no standby took its seat.

**Cause** `Succession` went by silence, and heartbeats need no disk.

**Fix** It goes by the time since the last heartbeat with a working disk, as the records' repair does. The handover is the same as for a member that is cut off and runs on. A full disk doesn't count, since the probe takes no room.

**Test** `StorageFaultTest.aRunningNodeWhoseDiskFailsIsReplacedUntilItWorksAgain` checks the time that `Succession` reads, and failed first. The handover itself was run on real processes, once for a follower and once for the leader: a standby voted, a second gateway was killed, and a load and a run then committed with all records. CI has no such test, since it needs a loop device.

**Cost** A gateway whose disk is mended after more than `takeover_seconds` is a plain node by then.
