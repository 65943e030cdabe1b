# A moved gateway was ready before it had its seat

**Found by** the tester of the fixes for folders and restores, a model, on real processes.

**Showed as** a bank without a quorum, after the manual's steps were followed with `aloof wait` between them.

**Cause** After any handover the new host has no seat until the leader gives it one, and passed for a plain node. The next restart then ended the quorum that the handover needed.

**Fix** A node whose name holds a seat is ready only once it has taken it.

**Test** `ReadinessTest`, which came with the method that it tests. Only the tester's script was seen to fail.

**Cost** None.
