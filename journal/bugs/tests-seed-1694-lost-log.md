# The simulation knew no cause for a run whose bank had lost only its log

**Found by** a sweep of 2,000 seeds: 1694 failed on 0e9f23b1.

**Showed as** "A run ended without cause". The run was incomplete, since a bank had lost its log of records that had left in it.

**Cause** A flaw of the check. The storm had put the whole bank back to a moment after its last load, so it was not behind, and the product rightly ended the run.
The first guess was an old disk of one machine, which would have been a bug, but that storm had no such fault.

**Fix** That reason counts as a cause if it names a bank that really was put back.

**Test** The seed passes on that commit with the new check.

**Cost** None.
