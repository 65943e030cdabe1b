# A bank on its spare and two new hosts kept a group of one

**Open.** No fix has been tried.

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** a load that was lost with one disk, in a bank of three whose status was `AT RISK`.

**Cause** It is what is left of [an earlier bug](again-bank-keeps-one-member.md): `Setup.regrows` acts only if no old address is listed.

**Fix** None yet. Setup can't see whether the folders come along, so this needs one rule with [the opposite bug](ops-small-site-cannot-move-to-three-hosts.md).

**Test** `SetupTest.aBankThatIsRestoredOnItsSpareAndNewHostsHasAGroupOfThree`, expected to fail.

**Cost** None.
