# A drill became the live bank

**Found by** the operator tester, a model.

**Showed as** production shut out for good, because its link was down for 8 s when a drill's restore ended.

**Cause.** `Fence` admitted any restored copy once the live one had been away for 8 s. No silence tells a drill from a disaster.

**Fix.** `Fence` tells a restored copy to wait whenever the ledger knows another as live. That asks nobody, so no delay can sway it.

That put a wait into every restored bank's log, and the simulation's seed 29 showed what follows: after a power cut a gateway replayed its log as far as the wait, and refused a load with exit 2. A member now catches up before it refuses.
Emptied machines that had waited also counted as a second waiting copy for ten seconds after their restore, which refused the takeover. The hello now names the id that they waited under.

**Test.** `FenceTest.aDrillThatIsRestoredWhileTheLiveBankIsAwayWaits`. `OneLiveCopyTest` no longer repeats its takeover. The tests that restore a bank gained that step.
The planted bug "a drill that was turned away waits for no word" broke that takeover instead, so it now admits a drill that has met the live copy once that is away.

**Cost.** Every restore of a bank needs `aloof banks --take-over` from the consortium's operator.
