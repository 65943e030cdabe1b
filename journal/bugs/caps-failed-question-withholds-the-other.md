# A question at the cap takes the day's list with it

**Found by** the tester of limits, a model.

**Showed as** a day's list that needs 601 records stopped at 437, under a cap of 800, because a hopeless `full` ran beside it.

**Cause.** A group's runs drew on one cap, first come, first served.

**Fix.** They take turns: first those that can't go on the next night, and shorter lists before longer ones. A run that still waits for its turn at the deadline names the banks that held the others up, so the night's follow-ups cover it.

**Test.** `SharedCapTest` failed first.

**Weighed on paper.** Equal shares would have left this day 400 records. Taking turns only near a cap needs each run's need beforehand, which shows only by disclosing.

**Cost.** A group takes the sum of its runs' times, where their waits used to overlap. Their CPU time [added up already](../lists.md#groups). This was not timed. A day's question that spends the whole cap or deadline now always costs that night's `full`, which goes on the next night.
