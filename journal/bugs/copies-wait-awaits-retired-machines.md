# `aloof wait` waited for retired machines

**Found by** the developers, models, who had listed it as a known issue.

**Showed as** exit 1 after five minutes, for a bank that was whole.

**Cause.** It asked every machine in the folder, which keeps the retired ones.

**Fix.** A machine that is not ready is left out if its bank's leader says that it is retired.

**Test.** `TakeoverTest.aSeatGoesBackAndForthWithoutARestart`.
It fails if retired machines are awaited.

**Cost.** A status call to the gateways every two seconds, while one of the bank's machines is awaited.
