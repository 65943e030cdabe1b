# A copy of a bank's folders took the link of a gateway that was slow to catch up

**Found by** the copies tester, a model, as a lead. Only the simulation has shown it.

**Showed as** a copy that spoke for a bank whose live gateway was still linked.

**Cause.** The coordinator gives the linked gateway six seconds to confirm its lead, but the gateway gave up after two, and stayed silent.

**Fix.** Both use one constant. A gateway that can't confirm for six seconds still gives way, since it can't be told from one that was deposed.

**Test.** `FenceTest.norThatOfOneThatIsSlowToCatchUp`, which failed before.

**Cost.** None.
