# A date in a frame cut the times under it

**Found by** the tester of clients, a model.

**Showed as** In a column with a date first, 14:30 was stored as midnight.

**Cause** That of [mixed zones](public-frame-with-mixed-zones-shifts-times.md).

**Fix** The same.

**Test** The same, with the date first.

**Cost** None more.
