# A node with a hung disk delays each load by minutes

**Open.** No fix has been tried.

**Found by** the history tester, a model.

**Showed as** loads of 300 rows that took 131 to 247 s.

**Cause.** A loader waits for any machine that answers pings, and those need no disk.

**What may fix it.** As for [a leader](history-leader-with-hung-disk-stops-everything.md).

**Test.** None yet. The simulated disk can't hang.
