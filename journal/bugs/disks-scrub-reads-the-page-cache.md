# The scrub read the page cache

**Found by** the tester of disks, a model, on ext4 images.

**How it showed.** A sector of a load's file was zeroed on one device after another, and each scrub said that all copies were sound. After a reboot no sound copy was left.

**Cause.** Files that were written or mapped stay in memory, and the scrub read them from there.

**Fix.** `PieceStore.readVerified` reads with `O_DIRECT`. That covers the scrub, the check before a spare copy is dropped, a damaged copy's second chance, and a backup's check of the pieces that it already has. Evicting first is no way, since mapped pages stay.
If the device's copy is bad and the cached one is sound, the scrub writes that anew, since it may be the last. A file system that refuses direct reads is read as before, or all its pieces would count as damaged.

**Tests.** In `PieceStoreTest`, one case counts the bytes that the scrub's thread gets from the device while the file is mapped. Another has a disk whose device and cache differ.

**What the first fix missed.** A tester of the fixes, a model, read that `BackupFolder` still checked a backup's files through the cache. It now reads the device too, which `BackupFolderTest` shows. [The Raft folder's scrub](raft-scrub-reads-the-page-cache.md) was fixed later.

**Cost.** The slow scrub's 8 MB/s, and each piece that a peer fetches, now always come from the disk.
