# A widened time column made a feed take its open rows again

**Found by** the readers tester, a model.

**Showed as:** After the time column went from `date` to `timestamp`, a deleted record came back.

**Cause:** A row's hash evened out the spelling of numbers, but not of times.

**Fix:** A date is hashed as its midnight, and a time with a zone as the time in UTC.

**Test:** `PostgresTest.aWiderTimeColumnMakesNoRowNew`.

**Cost:** None. A change to `timestamptz` in another zone than UTC moves the times, so those open rows
are still taken again.
