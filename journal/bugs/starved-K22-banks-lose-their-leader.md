# Starved banks lost their leader again and again

**Not reproduced.** So it has no test, and no line in the README.

**Found by** an earlier round, whose list of faults has it as K22.

**Showed as** repeated elections in banks that were short of processor time.

**Cause** Not established. A leader that gets no time for longer than the election timeout looks like a dead one.

**Tried** Five nodes on one core, beside 25 busy loops: the loads failed, but the bank did not keep losing its leader. A tester's first load of 3 million rows, with seven processes on two cores, lost none.

**Fix** None. Two tries don't show that it is gone.
