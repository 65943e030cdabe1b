# A member of a tight group can miss its nominee

Open. **Found by** a model, by [measuring](../dropping-candidates.md#members-that-miss-their-nominee).

**Shows as** a record that leaves although another of its group has settled it: 3 to 11 of 100,000. It is logged and capped, and no list is wrong.

**Cause** `NearPoints` crosses only the planes that a member is likely to lie behind.

**Why it stays** The widest rule that was measured still missed one of 100,000, and took two to three times as long for distant strangers. An exact search was not tried.

**Test** `NearPointsTest.norDoesOneInHundredsOfThousands`, which is expected to fail.
