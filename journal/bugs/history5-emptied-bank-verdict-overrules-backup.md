# An emptied bank's verdict replaced the backup's

**Found by** the tester of recorded histories, a model.

**Showed as** Between emptying a bank and restoring it, a judged record looked new, and took a verdict without a revision. After the restore that stood over the backup's, under a lower revision.

**Cause** The bank had nothing to check the revision against, and a restore keeps the verdicts that it finds.

**Fix** A bank that is behind, and could still be restored, answers a change of a verdict with 503. Letting the backup's verdict win was rejected: that would overrule a confirmed one unseen too, and change what old logs replay to.

**Test** `CasesTest.anEmptiedBankDoesNotGoOnWithItsOwnIds`, which was not run without the fix. The tester saw the bug there with a script.

**Cost** No verdicts until the restore ends, the bank is loaded again or its loss is accepted. Reads still say "no verdict" meanwhile.

**Later** This fix left [the time before the bank had heard](ops6-verdict-before-bank-hears-behind.md) that it is behind.
