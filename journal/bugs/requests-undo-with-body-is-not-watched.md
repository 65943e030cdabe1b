# An undo with a body was not watched for a hang-up

**Found by** the requests tester, a model.

**Showed as** a list without 20 acknowledged records. `POST /v1/undo` with the body `{}` timed out at a gateway that was cut from its peers for 7 s. Its caller undid the load at another and put it back, and the first request then undid it again.

**Cause** `Call.whileWanted` began no watch while a body was unread, and `RecordApi.undo` reads none. A gap in the fix of record-abandoned-upload-overwrites-correction.md.

**Fix** `Call.whileWanted` reads and drops such a body, so it always watches.

**Test** `HangupsTest.aCallerIsWatchedWhetherOrNotSheSendsABodyThatNobodyNeeds`.
It fails if an unread body skips the watch.

**Cost** An undo's body has the limits of any JSON body: a chunked one gets 411, and a large one 413.
