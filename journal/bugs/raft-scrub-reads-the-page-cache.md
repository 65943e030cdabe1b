# The scrub of a Raft folder read the page cache

**Found by** the tester of disks, a model, by reading. It was never shown on a device.

**How it would show.** A sector of a log or snapshot goes bad while the file is cached, on one member after another. A reboot of all then finds no sound copy.

**Cause.** Segments, snapshots and bulk files were all checked through the cache.

**Fix.** `DeviceCheck` compares the device's bytes with the cached ones, which it reads before and after. Bytes that change meanwhile are passed over, so the open segment needs no pause. A file that is sound only in the cache is written again from it: a bulk file at once, and the others when the member reopens its log. Setting such a segment aside would cost a group of one its entries.

**Tests.** `LogFolderTest`, with a simulated bad sector under a segment and a snapshot. No test covers the call for bulk files.

**Cost.** Each scrub and each start reads these files three more times, once from the device. That was not measured.
