# The advice to grant a night did not say who can use it

**Found by** a tester of the pages, a model, in a browser.

**Showed as** Beside a schedule, a run from the page failed again after the grant.

**Cause** A grant opens a night only for the schedule and the consortium's operator, or any member could spend it.

**Fix** The advice and the auditors' page say so. The rule stays.

**Test** `AdviceTest.onlyTheOperatorCanUseAGrantBesideASchedule`.
