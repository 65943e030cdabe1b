# Scores leave although another bank has no room for their points

The tester of clients, a model, asked for 40 scores while another bank had `--points 30`. Two runs each disclosed the records and ended incomplete, and the client's third try was refused for the spent scores.

The limit was met only when the points came. A bank now looks at it in the run's first step, before anything leaves, and the run is refused with that bank's reason.
Charging the points there would have been simpler, but runs that wait for a third bank would then spend them.

Tests: `SolverCasesTest.aBankWithoutRoomForThePointsRefusesScoresBeforeAnyLeaves`, `RunLimitsTest.askingWhetherPointsFitChargesNone`.
Another run can still take the room between the two steps. A score that meets this limit now exits as refused, and no longer as incomplete.
