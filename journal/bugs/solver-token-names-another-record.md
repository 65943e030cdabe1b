# After two takeovers in one run, a token can name another record

**Found by** a reader of the code, a model.

**Showed as** a certified list with scores under the wrong ids, in a test that puts other records in the places of a bank's log. It was not tried on real processes.

**Cause** A token is a place in the run's part of the disclosure log, and a gateway only checked that its log was long enough. Say one copy of a bank logs a record whose reply is lost, a second copy takes over and logs another in that place, and the first takes over again. It then takes the second record's verdict for the first's.

**Fix** The coordinator's news holds each candidate's values. A gateway compares those of its own candidates with the records that their tokens name, and ends the run as `incomplete` if they differ. Two records with equal values have equal scores, so mistaking them changes no verdict.

**Test** `RunEndTest.aBankThatHasLostPartOfTheRunsLogEndsItAndSaysSo`.
It fails without the comparison.

**Cost** A fingerprint for each of its own candidates in a gateway's heap. A gateway that takes over reads those records once more.
