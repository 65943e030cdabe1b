# A restored bank passed for whole if a restored ledger did not count it as a member

**Found by** the restores tester, a model.

**Showed as** a list without an acknowledged record, with no `accept-loss` and no warning. The bank and the ledger had both been restored, and the bank had either joined after the ledger's backup, or was removed for one list and added again.

**Cause** [The first fix](tools-restored-ledger-forgets-loss.md) borrowed the set `unmet`, which says whose hello may still widen the history's gap. That holds only the backup's members, ends with the first snapshot, and ends for a bank with its hello, which has no mark. And only a takeover looked at it, so emptied machines of a bank with no load in the backup went live.

**Fix** One rule, kept in each bank's own record: a restored ledger awaits the report of the copy that was live, and any other is behind until then. Leaving, snapshots, hellos and a second restore don't end that. Being behind is derived from it and is no longer a made-up lost mark, which the live copy would lack too when it came back.

The backup may name no live copy, as for a bank whose admission is repeated. The awaited one is then any that was not restored and holds history from before the restore.

Awaiting every bank that is ever added would call each new one behind for the rest of the ledger's life. So it is done for admissions during the hold, where the manual has them repeated. One that comes later is taken for new until a restored copy takes over.
Its emptied machines say exactly what a new bank does, and pass.

The first try let a restored copy link without `--take-over`: emptied machines in doubt had reported without becoming live, which looked like a ledger of 0.2.0. The tester's script found that.

**Test** `ForgottenLoadsTest`, and `SettingsTest.aBankThatJoinedAfterTheLedgersBackupIsBehindIfACopyTakesOver`.

**Cost** An `accept-loss` for a bank whose very first link follows a restore of the ledger, if it was admitted before `--resume`. The field `awaited` in the welcome.
