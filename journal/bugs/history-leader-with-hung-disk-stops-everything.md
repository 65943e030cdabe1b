# A leader with a hung disk stops its site

**Open.** No fix has been tried.

**Found by** the history tester, a model.

**Showed as** no commit for as long as the disk hung, while status said `ok`.

**Cause.** Heartbeats need no disk, and only a write that fails is noticed.

**What may fix it.** A process whose probe write hangs stops its heartbeats, and so looks paused.

**Test.** None yet. No test can hang a Raft member's disk without root.
