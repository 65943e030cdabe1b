# With one member down, another's restart stops the group

**Open.** No fix has been tried.

**Found by** the history tester, a model.

**Showed as** a bank that is `DOWN` until the lost machine is started.

**Cause.** A restarted member can't tell its own disk from an old copy of it, so it must hear from every member before it votes.

**What may fix it.** Nothing that weakens that floor. A safe fix needs evidence from outside the member's folder that the folder is current.

**Test.** `OneMachineTest`, expected to fail.
