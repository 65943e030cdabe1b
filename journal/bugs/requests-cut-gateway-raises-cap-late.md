# A gateway that was cut off raised a cap that had been lowered

**Found by** the requests tester, a model.

**Showed as** a cap of 900,000 after its lowering to 10 was confirmed. The raise named no revision, and had timed out at a gateway that was cut from its peers for under 10 s.

**Cause** `Privacy.edit` waited for the log and only then took the revision, which by then included the lowering. Nothing looked for a hang-up, and `Pauses` saw no pause.

**Fix** A change without a revision goes by the one that its gateway knew when the request arrived, before any wait for the log (`Arrival`, `Privacy.editAsOf`). That covers `PUT` and `DELETE /v1/cap` and `PATCH /v1/policy`. The first fix took the revision after the wait and then looked for a hang-up, which a cut can hide (requests-cut-hides-hang-up.md).

`Dispatcher.admit` also looked for a pause only after `identify`, which can wait 10 s for the log and so outlast the 3 s in which changes are refused. It now looks before and after. The tester found that by reading, and it has no test of its own.

**Test** `PolicyTest.anEditWithoutARevisionFollowsOnlyWhatCameBeforeItArrived`, written with the fix. The tester's script passes.

**Cost** A change of policy without `replaces` takes 20 ms longer and ends its connection. It gets 503 at a gateway that has not yet heard of the last change to the same setting.
