# Verdicts showed a provisional rank and score as final

**Found by** a tester of the pages, a model.

**Cause.** Only the list's headline said "provisional", and Verdicts shows a record's panel without one.

**Fix.** The panel says it itself, and names any bank that its list lacks. The API's answers that give ranks without their run have `provisional`.

**The same mistake elsewhere.** The search for a record's list took the best rank on the newest snapshot, and a provisional list has fewer records, so it beat the final one. A CSV export had the word only in its file's name, and the Python client's warning not at all.

**Tests.** `AbsentBankTest.thePagesShowAProvisionalListAsSuchAndARunsBytesAfterARestartAsAFloor` and `theOthersGetTheirExactListWhileABankIsDownAndItIsNeverTheLatest`.
