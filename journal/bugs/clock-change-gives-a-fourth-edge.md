# A change of the clocks gives a schedule a fourth edge

Open.

**Found by** the tester of limits, a model, by reading.

**Shows as** one night's question that the banks decline, if the schedule already cuts each day three times, and a change of the clocks moves one of those cuts over midnight in UTC.

**Cause.** A bank counts edges by days in UTC, and such a day then has that cut at both ends.

**Why it stays.** A fourth edge is more than the banks' policy promises, and a limit comes before a list. No fix was built. The refusal names the two ways out: questions that share their edges, or `--fine-windows true`.

**Test.** `WindowEdgesTest.aScheduleWithThreeEdgesADayIsAnsweredThroughAChangeOfTheClocks`, expected to fail.
