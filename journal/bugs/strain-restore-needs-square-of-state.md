# A restore needs the square of its state on disk

The load tester, a model, restored a backup of 64 MB onto a disk of 1 GiB. The disk filled, and the restore failed.

For each part of 1 MiB, `Restorer` stored all that had arrived as a new file, and replaced files are erased only at the next snapshot.

Each part is now a file of its own, and the last entry joins them. The first part keeps the old name, so a snapshot
that 0.5.0 took in mid-restore goes on. A part is taken at the same offsets as before, so old logs replay alike.

`RestorerTest.aStagedStateTakesItsOwnSizeOnDisk` found 299,983 bytes for a state of 23,983, and now finds the 23,983.

The state is hashed once more at the end. It is still on disk three times for a while: in the log, as parts, and in the next snapshot.
