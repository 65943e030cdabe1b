# Verdicts called a listed record "Not on this list"

**Found by** a tester of the pages, a model, in a browser.

**Showed as** A record from the day's list was shown beside the full one, with an offer to disclose it.

**Cause** The section always asked the latest list.

**Fix** `GET /v1/listing` finds the newest list that has the record, and the panel names it.

**Test** `CasesPageTest.outcomesCountTheOwnListAndAJudgedRecordHasItsPlace`.

**Cost** Opening a record there reads the lists of up to 100 runs. Storing the run with each verdict would not have helped the old ones.
