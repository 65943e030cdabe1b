# A drill with one of production's addresses took its seats

**Open.** No fix has been tried.

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** a load that exited with 0 and was stored only in a drill, and a bank that was down once the drill was off. One drill had copied folders and kept a dead machine's line. Another had empty folders, and used a retired gateway's host.

**Cause** One known address makes `Setup.isElsewhere` false, so the drill keeps production's `place` while its `moves` rise. Seatings are announced to retired machines too, where the empty drill learned production's.

**Fix** None yet. A new place whenever most lines change would cover both, and retired machines need no announcement.

**Test** `SetupTest.aDrillThatKeepsTheLineOfADeadMachineIsAtAnotherPlace`, expected to fail.

**Cost** None.
