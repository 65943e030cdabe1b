# A restore needs the square of its state on disk

The load tester, a model, restored a backup of 64 MB onto a disk of 1 GiB. The disk filled, and the restore failed.

For each part of 1 MiB, `Restorer` stored all that had arrived as a new file, and replaced files are erased only at the next snapshot.

Each part is now a file of its own, and the last entry joins them. The first part keeps the old name, so a snapshot
that 0.5.0 took in mid-restore goes on. A part is taken at the same offsets as before, so old logs replay alike.

`RestorerTest.aStagedStateTakesItsOwnSizeOnDisk` found 299,983 bytes for a state of 23,983, and now finds the 23,983.

The state is hashed once more at the end. It is still on disk three times for a while: in the log, as parts, and in the next snapshot.

## At the documented limits

One trial on 309762df, with a bank of three, each with the heap of a 4 GiB machine. It had 200,000 verdicts and 100,000 replaced ones, all with notes of 1,000 characters, and 9,993 snapshots with 268 loads between them.

| | Threads of a node | Mappings | MiB on its disk |
|---|---|---|---|
| With all verdicts | 97 to 119 | 518 to 556 | 350 |
| With all snapshots too | 87 to 102 | 520 to 570 | 348 |
| After a restore from its backup of 330 MiB | 89 to 98 | 485 to 516 | 664, which was also the peak in samples 0.2 s apart |

The restore took about a minute. It gave back 200,000 verdicts, and a cold run of the last snapshot had the same digest. The disk had no limit, and the loads were small.
