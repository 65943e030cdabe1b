# The operator's commands failed while they couldn't reach the leading coordinator

**Found by** a model, while it fixed machine-loader-cut-from-leader.md. The operations page warned of it.

**Showed as** `aloof run`, `runs`, `schedule` and `banks` failing on a machine that reached two healthy coordinators, but not the one that led.

**Cause** A follower only answered that it doesn't lead.

**Fix** As for loaders: after 2 s without an answer, the command asks each coordinator to pass its request on (`OperatorRelay`), and keeps to the route that worked. A follower passes on only while it follows the same leader, so that a dead one holds up no failover. Every request was already safe to repeat.

**Test** `OperatorRouteTest`, written with the fix. On real processes, with that one route cut, six commands failed before the fix and passed after it.

**Cost** Such a command takes 2 s more.
