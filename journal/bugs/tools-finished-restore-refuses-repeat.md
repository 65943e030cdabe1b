# A restore that had lost its last answer could not be repeated

**Found by** the tools tester, a model.

**Showed as** "Only coordinators that were emptied can be restored" (exit 2), or the same of a bank, to a repeat of a restore that was in place. The operator would empty a sound site.

**Cause** Each command draws a new key, so the site could not tell a repeat from a restore over data.

**Fix** After a refusal the command asks for the last restore's key, whose upper half names the backup. A ledger that is still held, with the backup's settings, counts as restored (exit 0). Any other site says that it was restored from this backup already.
A bank's repeat still exits with 2. Exit 0 promises confirmed pieces, and confirming them needs the catalog, which a restored bank shows to nobody until it has its revocations back. Exit 2 is true as it is elsewhere: the command changed nothing.

That first fix asked only after a refusal. A restored bank without a link refuses nothing, but says that it can't answer yet, so on real processes the repeat was still silent after 150 s. A bank is now asked first.

**Test** `BackupTest.aRestoredLedgerShowsItsHoldAndTheAgeOfItsList`, which failed before the fix, and `aBankGoesOnFromACurrentBackupAndWaitsAfterAnOlderOne`. `SafeguardsTest` has the repeat without a link.

**Cost** One more call, for backup keys. A closed copy answers it too, and it gives only that key.
