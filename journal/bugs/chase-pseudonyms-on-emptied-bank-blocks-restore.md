# Pseudonyms on emptied machines block a restore

**Found by** the tester of known leads, a model.

**Showed as** a restored bank that took no load and joined no run. Pseudonyms had been turned on for its emptied machines, and the backup had none.

**Cause.** The ledger kept the flag for good, although no record had ever had a pseudonym, and the backup's can get none.

**Fix.** A bank reports whether its key is still unused. The restore of a backup with plain ids ends only such a flag. So does the return of the lost folders, which a second tester found missing by reading. Other folders that are put back don't, since they may have loaded plain ids after the key was made.

**Test.** `ForgottenLoadsTest.aRestoreEndsPseudonymsThatNoRecordHadButAPutBackDoesNot`. It needs the new field, so it never ran on the old code.

**Cost.** One bit in each report.
