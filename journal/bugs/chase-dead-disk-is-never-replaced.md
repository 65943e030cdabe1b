# A dead disk was never replaced

**Found by** a tester, a model, that followed up others' leads.

**How it showed.** A node's file system was shut down while its process ran on. Its 30 partitions kept two copies for good.

**Cause.** The catalog replaced only silent machines, and heartbeats need no disk.

**Fix.** A heartbeat says whether the disk's probe fails. Such a machine is replaced after the same time and under the same limit as a silent one, and is taken in again once the probe works. It stays on the network, since a disk that has become read-only may have the only copy of something.

The signal that a node can't store a copy would not do. A full disk gives it too, and it ends as soon as the node is relieved, so the partitions would move to and fro.

**Test.** `StorageFaultTest.aRunningNodeWhoseDiskFailsIsReplacedUntilItWorksAgain`.

**Cost.** One bit in each heartbeat.
