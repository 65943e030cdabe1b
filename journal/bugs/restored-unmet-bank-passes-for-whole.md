# A restored bank passes for whole if a restored ledger did not count it as a member

**Found by** the restores tester, a model.

**Showed as** a list of 600 records without an acknowledged one, with no `accept-loss` and no warning. `aloof banks` said "linked".

1. Back up the bank north and the ledger. Load record 9001 at north, which is then listed first.
2. Lose both sites, and restore the ledger.
3. Either remove north, get a list from the other bank, and add north again. Or, if north had joined after the ledger's backup, repeat `aloof banks --add`.
4. Restore north, run `aloof banks --take-over`, and start a run over both banks.

If north is a member in the backup and stays one, it "may have lost acknowledged data" and the run is incomplete, as it should be.

**Cause** A gap in the fix of tools-restored-ledger-forgets-loss.md. `Ledger.resume` fills `unmet` only with the backup's present members, and `Members.admit` adds nobody. `Ledger.pinned` clears all of it at any snapshot, also for banks that the snapshot doesn't hold. So `Members.takeOver` is told that the bank was met.

By the tester's reading, there are more cases:

- A bank that had left at the backup's time, and was added again.
- Emptied machines of such a bank, or of one with no load in the ledger's backup, lack no mark. They go live with no records and no `--take-over` (`Members.after`).
- `InboundLink.checkHistory` writes `Meet` before the bank's report, and `Meet` has no mark, so a bank that is lost between the two counts as met.

**Fix** None: open. It was found too late for an attempt. The cause suggests keeping a bank in `unmet` until its live copy has reported, with those that have left or are added later. But `unmet` also lets a bank's hello widen the history's gap and end all runs (`Ledger.meet`), which today can't happen once a snapshot is cut. So a fix probably needs a second set in the ledger's state.

**Test** `SettingsTest.aBankThatJoinedAfterTheLedgersBackupIsBehindIfACopyTakesOver`, marked `@KnownBug`.
