# A new gateway takes a record with a negative zero for a lost one

**Found by** the simulation, in 4 of 2,400 seeds.

**Showed as** a run that ended as incomplete after a gateway's restart, saying that the bank had lost its log.

**Cause.** The new check that a token names the right record compared the bits of its values. An index keeps one set of values for
equal records, so a candidate may leave with another record's -0.0 where the stored one has 0.0.

**Fix.** The check ignores the signs of zeros.

**Test.** `ScenarioTest.aNewGatewayKnowsRecordsThatDifferOnlyInTheSignsOfZeros`, which failed without the fix.

**Cost.** None.
