# A split change to an id that was deleted by hand keeps the old record

Open. **Found by** the sixth tester of data, a model.

**Steps.** Delete id 7 by hand. Load Snowflake's halves of a change from 1 to 7 in two loads. Both pass, and 1 stays. In one load they are [refused](clients5-split-updates-keep-old-id.md).

**Cause.** `SplitUpdates.decide` neither notes a second half that is only in doubt, nor compares it with the waiting first halves.

**No fix was tried,** since it came up minutes before the round's end. One must still let the ordinary split update of such a record pass.

**Test:** `SplitUpdatesTest.aChangeToAnIdThatWasDeletedByHandIsRefusedInTwoLoadsToo`, which is expected to fail.
