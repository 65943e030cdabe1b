# Exports of a log with lost entries did not say so

**Found by** a tester of the pages, a model.

**Showed as** After a bank's loss, the report and a run's ids were short or empty without a word.

**Cause** Only the totals showed the lost entries.

**Fix** Both exports have the notice that the commands print. The CSV files are unchanged.

**Test** `MishapsPageTest.exportsOfALogWithLostEntriesSaySo`, which was seen to fail before the fix. It puts the count into the gateway's answer, and loses no data.

**Cost** None.
