# An expiry's receipt counted 59 records where 52 went

**Open.** No fix has been tried, and it has not been shown on real processes.

**Found by** a sweep of seeds 500000 to 509999 on bc2199bf, of which only this one failed.

**Showed as** a wrong count in a receipt, four seconds after the whole bank was put back.

**Cause** Not confirmed. The client sends its own count, guarded only by `if_position`. It likely counted in the lost history, at a position that the new one has too.

**Fix** None. The guard could name the position's stamp.

**Test** Seed 503730 fails. No test is marked as expected to fail.

**Cost** None.
