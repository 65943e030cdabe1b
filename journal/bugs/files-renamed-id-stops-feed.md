# A feed was refused when its id column changed only in case

**Found by** the files tester, a model.

**Showed as** "This feed's watermark is for another column of ids" after `ID` became `id`.

**Cause.** The note hashed a column's exact name, and the loader matches names without case. A feature's column had the same mistake.

**Fix.** It hashes the name as it is matched. Another name is still refused, since that column may hold other ids.

**Test.** `PostgresTest.columnsWhoseNamesChangeOnlyInCaseAreTheSame`, which fails without the fix.

**Cost.** None.
