# The second list of a snapshot had no drivers

**Found by** the guards tester, a model.

**Showed as** With the two default questions, the list that was opened second was "ready" with most own rows lacking their own-bank score and drivers.

**Cause** `Explanations` kept a search under snapshot, `neighbors` and `top`. The window was not in the key, so the second list got the search for the first one's ids.

**Fix** The key has the list's digest in place of `top`. Reruns still share a search.

**Test** `StaffApiTest.eachListOfASnapshotIsExplained`, which failed before the fix.

**Cost** One more search for each further list of a snapshot that somebody opens.
