# A bank on its spare and two new hosts kept a group of one

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** a load that was lost with one disk, in a bank of three whose status was `AT RISK`.

**Cause** It is what is left of [an earlier bug](again-bank-keeps-one-member.md): `Setup.regrows` acts only if no old address is listed.

**Fix** At another place the first three lines are always the group, whatever joined before. Further lines put a bank there if a move had left it with a small group.
A group that was small from its start and only gets further lines stays as it is, since 0.3.0 let it grow that way while it ran.

**Test** `SetupTest.aBankThatIsRestoredOnItsSpareAndNewHostsHasAGroupOfThree` and `soHasOneThatGrewOnItsSpareAndIsRestoredOnNewHosts`, both seen to fail.

**Cost** [A small group's folders don't open in the larger one](ops-small-site-cannot-move-to-three-hosts.md).
