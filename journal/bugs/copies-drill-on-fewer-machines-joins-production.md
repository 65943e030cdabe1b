# A drill on fewer machines joined production

**Found by** the copies tester, a model.

**Showed as** a drill's three machines that took the seats of a bank of five, and a deletion for the drill that took 100 of production's records.

**Cause.** A repeated `aloof setup site` kept the machines that the hosts file lacks, so the drill's folder and configs still named two of production's. A drill with one coordinator kept two of production's in the same way.

**Fix.** When the file lists a site and none of its old addresses, the unlisted machines leave the folder and every config. Their keys stay, so that they can be revoked by their certificates.
Dropping them always would lose a machine that `aloof setup add` wrote and nobody put in the file. Refusing would forbid a restore on fewer machines.

**Test.** `SetupTest.aDrillOnFewerMachinesKnowsNoneOfProduction`, which was expected to fail, and the same with one coordinator.

**Cost.** None.
