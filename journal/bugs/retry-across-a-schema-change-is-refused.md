# A retry of the same rows was refused across a change of schema

**Found by** the simulation, with `.ci/simulate in-waves 54 1 1 schemas` at `ff376f68`. It was not tried on real processes.

**Showed as** "The key was already used for other rows", for the same rows. A loader had sent its commit and died. A feature was dropped, the retry began with the fewer columns, and then the first commit arrived. Nothing was lost or stored twice.

**Cause** A digest covers the stored columns. A retry that begins after the commit reads its rows with the receipt's columns, but this one had begun before.

**Fix** Such a retry now fails as an outage does, and says to repeat it. The repeat compares the rows, and gets the first receipt.

**Test** `RetryDuringSchemaChangeTest`.

**Cost** One more call after a refused commit.
