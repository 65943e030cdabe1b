# `verdicts()` skipped a row

**Found by** the tester of the API, a model.

**Showed as** A colleague removed a verdict between two pages, and an untouched one was missing from the frame.

**Cause** The client paged by offset.

**Fix** Pages overlap by a row. The order is fixed, so a page that begins at a known row skips none. Otherwise the client steps back. `cases()` shares this.

**Test** `test_faults.py`: `test_no_standing_verdict_is_skipped`, which failed before the fix.

**Other ways** Starting again at each shift might never end while colleagues are judging.

**Cost** One row in 1,000 is read twice.
