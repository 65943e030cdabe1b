# A change of the clocks gives a schedule a fourth edge

Open for two rare kinds of schedule, and fixed for the others.

**Found by** the tester of limits, a model, by reading.

**Showed as** a question that the banks declined, if the schedule already cut each day three times, and a change of the clocks moved one of those cuts over midnight in UTC.

**Cause** A bank counts edges by days in UTC, and such a day has that cut at both ends.

**Fix** The schedule moves one of the two out to midnight, which banks always allow. At first that was always the earlier, which [stretched a window](moved-edge-stretches-a-window.md). That is less than the clocks move, and windows that met still meet. A schedule with fewer or more cuts keeps its times.
Letting banks count the two as one was rejected: the operator picks the zone, so any day could have had a fourth edge.

**Tests** `WindowEdgesTest.aScheduleWithThreeEdgesADayIsAnsweredThroughAChangeOfTheClocks` and `NightlyTest.onlyADaysFourthEdgeMovesToMidnightAndNoHourIsSkipped`, which failed first.

**Cost** Once a year such a schedule has windows that are up to an hour shorter. Each list names its own.

**Still open** A rolling `neighbors-before` counts hours, not days on the wall. Across a change its time is an hour off the cut that its day has, which is a fourth edge beside three. Going by the wall would make the span 25 hours in autumn, which is more than an agreed 24, and so would cost schedules with one cut their cap.
`WindowEdgesTest.alsoIfItsNeighborsAreOlderByWholeDays` shows it. A schedule is also declined if a window of minutes lies wholly between the moved edge and midnight: `alsoIfOneLiesWhollyInTheHourThatMoves`. The refusal names the ways out: questions that share their edges, or `--fine-windows true`.
