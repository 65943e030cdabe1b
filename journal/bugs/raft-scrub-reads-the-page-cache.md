# The scrub of a Raft folder reads the page cache

Open. The tester of disks, a model, found it by reading. It was not run.

**Steps.** Damage a sector of a member's log or snapshot on the device while the file is cached. Do the same on the other members, with any time in between, and then reboot all.

**Cause.** `LogFolder.isSound`, `SnapshotFiles.isSound` and `BulkStore.scrub` read through the cache, so the damage shows only once the pages have left it.

**Planned fix.** Read snapshots and bulk files with `DeviceReads`. Ratis opens the segments itself, so compare each one's committed bytes on the device with the cached ones. The open segment changes meanwhile, and a false alarm restarts the member's log, so this needs a test under load.
