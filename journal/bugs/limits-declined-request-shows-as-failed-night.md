# A declined request showed as a failed night

**Found by** the limits tester, a model.

**Showed as** every bank's alert firing after one member's request was declined.

**Cause** `History.lastEnded` took any ended run of the question, also a member's and a rerun of the listed snapshot.

**Fix** It takes only attempts on later snapshots. A member's request that was refused is none. Leaving out all members' runs under a schedule went too far: `ApiTest` expects one that the banks joined to be reported.

**Test** `LastEndedTest.neitherADeclinedRequestNorARerunIsAFailedNight`. It failed before the fix.

**Cost** None.
