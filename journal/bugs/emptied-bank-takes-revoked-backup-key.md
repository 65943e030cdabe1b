# An emptied bank takes a restore from a revoked backup key

**Found by** the tester of the operator's tools, a model, by reading.

**Showed as** a revoked key that filled a bank's emptied machines with a backup of its choice. The operator's take-over, which was due anyway, would have made that live.

**Cause.** Emptied machines know no revocation. A backup key was let past their gate, since a new copy gets no link before its take-over.

**Fix.** The coordinators now give the bank's revocations also to a copy that must wait. A given-out key restores only machines that they have answered, or that the administrator has vouched for. The command waits three minutes for that.

**Tests.** `TokenGateTest.norARevokedKey`, at its end, and `GatewayTest.aCopyThatMustWaitHasItsRevocationsBeforeItCountsAsAnswered`. Both fail without the fix.
On real processes, at a new copy, the revoked key got nowhere in 45 s without the coordinators, and was refused once they ran. A sound key then restored.

**Cost.** Without the coordinators, a restore needs the bank's own folder.

**Left.** Emptied machines that were answered and then cut off don't hear of a later revocation that was made at another copy.
