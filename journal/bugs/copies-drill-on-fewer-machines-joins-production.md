# A drill on fewer machines joins production

**Open.** No fix has been tried.

**Found by** the copies tester, a model.

**Showed as** a drill's three machines that took the seats of a bank of five, and a deletion for the drill that took 100 of production's records.

**Cause.** A repeated `aloof setup site` keeps the machines that the hosts file lacks, so the drill's folder and configs still name two of production's.

**What may fix it.** Drop the unlisted machines, or refuse, when every listed one of the bank moves.

**Test.** `SetupTest`, expected to fail.
