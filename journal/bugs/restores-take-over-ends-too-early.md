# A load right after a take-over was refused for good

**Found by** the fixer of key folders, a model, when `OldMemberTest` failed once on an overloaded machine.

**Showed as** "Another copy of bank-01 is the live one", after `aloof banks --take-over` had printed `linked`. Nothing was lost.

**Cause** The command ended once the copy had a link. The copy stops waiting only when it also has its history back.

**Fix** A copy that has waited opens before it answers the sync that completes its history. Until that answer the overview lists it as unreachable, so the command goes on waiting.

**Test** `FenceTest.aTakeOverEndsOnlyOnceTheCopyAnswers`, seen to fail.

**Cost** The command takes a moment longer, and still ten seconds at most for the link.
