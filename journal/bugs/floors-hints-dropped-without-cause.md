# Runs lost the last list's candidates without cause

**Found by** the tester of the fixes for floors and indexes, a model, on real processes.

**Showed as** runs that ended at a bank's allowance, after over 5,000 new records had left where 554 or 2,421 were enough. One followed a rerun under the old schema, and one a request that a policy had declined.
The run that made up a refused night was refused as well.

**Cause** [Our fix for low floors](admin-low-floor-loses-every-night.md). It chose the newest list and only then dropped it for its schema. It blamed the floor for any refusal, but only for the same asker's.

**Fix** A like run has the same schema. Only a warm run whose work a bank refused counts, and a night's counts for everyone.
Keeping the candidates and dropping only the floor was weighed. The banks would then start wide under a cut-off that those candidates set, which might bring the first bug back.

**Test** Three more cases of `PrecedentsTest`, seen to fail.

**Cost** None.
