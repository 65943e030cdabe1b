# A log that comes in parts looks like an overdrawn credit

**Found by** the solver's tester, a model, by reading. No run has shown it.

**Cause.** A gateway that takes over gets the log in parts with as many candidates as verdicts. A candidate may have several verdicts, so these fell behind, and the gateway counted more candidates without one than there had ever been.
A repeated request to disclose that met such a state failed the run. With 1,000 neighbors a part has 2,062 candidates.

**Fix.** `SealedLog` sends no batch ahead of the verdicts that it followed. A log that fits one part goes as before.

**Test.** `SealedLogTest.noPartOfALongLogLeavesABankLessCreditThanTheCoordinatorHad` failed before.

**Cost.** None: the verdicts needed as many parts before.

That code and its test have since [been deleted](../changed-tests.md#when-the-old-drivers-were-deleted).
