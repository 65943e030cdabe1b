# A double click acted on two rows

**Found by** a tester of the pages, a model.

**Showed as** A double click on Withdraw or End also removed the row that slid under the pointer. One on "Continue at" opened two tabs.

**Cause** The second click counted as a new wish.

**Fix** Every button but those that step or turn pages ignores the second click.

**Test** `MishapsPageTest.aDoubleClickWithdrawsOneQuestion`, which was seen to fail before the fix.

**Cost** None.
