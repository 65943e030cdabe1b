# Status and /readyz gave wrong reasons

**Found by** the machine tester, a model.

**Showed as** a node with a dead disk that was listed under "Full disks" and was ready, a member with one that "must hear from the other members",
and "The coordinators have no leader" next to `coordinators ok`.

**Cause** Readiness knew of a disk that hangs, and not of one that fails. Two sentences named one cause where the process can't tell it from another.

**Fix** A process whose disk fails its probe is not ready. That, and a member that doesn't vote and has no room, blame the disk. The two sentences name both causes.

**Test** `OperationsTest` has a member whose probe fails. Dead disks and both cuts were also tried on real processes.
The test fails if readiness ignores the probe.

**Cost** `aloof wait` waits for a node with a failing disk.
