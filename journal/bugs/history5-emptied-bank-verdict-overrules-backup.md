# An emptied bank's verdict replaced the backup's

Open for a moment after the bank links, and fixed otherwise.

**Found by** the tester of recorded histories, a model.

**Showed as** Between emptying a bank and restoring it, a judged record looked new, and took a verdict without a revision. After the restore that stood over the backup's, under a lower revision.

**Cause** The bank had nothing to check the revision against, and a restore keeps the verdicts that it finds.

**Fix** A bank that is behind, and could still be restored, answers a change of a verdict with 503. Letting the backup's verdict win was rejected: that would overrule a confirmed one unseen too, and change what old logs replay to.

**Test** `CasesTest.anEmptiedBankDoesNotGoOnWithItsOwnIds`, which was not run without the fix. The tester saw the bug there with a script.

**Cost** No verdicts until the restore ends, the bank is loaded again or its loss is accepted. Reads still say "no verdict" meanwhile. A bank that hasn't heard that it is behind, as when the ledger was lost with it, takes verdicts as before.

**Still open** A tester of this fix, a model, showed that the gateway opens its gate for tokens before it hears that the bank is behind. A client that repeats a verdict while it gets 503 is answered in between: in 1 of 11 starts on loopback, and with a link of 100 ms each way.
The link's check knows of the lost loads before the gate opens, so the refusal should ask that, and not the history. This was found too late to build, and has no test.
