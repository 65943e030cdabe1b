# A gateway that was cut off raised a cap that had been lowered

**Found by** the requests tester, a model.

**Showed as** a cap of 900,000 after its lowering to 10 was confirmed. The raise named no revision, and had timed out at a gateway that was cut from its peers for under 10 s.

**Cause** `Privacy.edit` waited for the log and only then took the revision, which by then included the lowering. Nothing looked for a hang-up, and `Pauses` saw no pause.

**Fix** After it has taken the revision, `Privacy.edit` checks that the caller has not hung up. That covers `PUT` and `DELETE /v1/cap` and `PATCH /v1/policy`. A hang-up that never reaches the gateway still passes (requests-cut-hides-hang-up.md), and only `replaces` guards against that.

**Test** `PolicyTest.anEditWithoutARevisionFollowsOnlyWhatCameWhileItsSenderWaited`, written with the fix.

**Cost** A change of policy without `replaces` takes 20 ms longer and ends its connection.

**Not tried** By the tester's reading, `Dispatcher.admit` looks for a pause only after `identify`, which can wait 10 s for the log and so outlast the 3 s in which changes are refused.
