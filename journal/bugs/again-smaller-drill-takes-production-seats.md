# A drill from four of five folders took production's seats

**Found by** the tester of [the fix for copied folders](tools-copied-folders-capture-production.md), a model.

**Showed as** a bank whose five machines all ran, and none could be reached. Its gateways had left their seats after a handover in a drill.

**Cause** The copied catalog listed the fifth machine at its address in production, and each new seating goes to every listed machine. The drill had production's founding and a higher version, so it was believed.

**Fix** Gossip names the `place` of its process, and a seating from another place is ignored. That holds for whatever address a copy still knows.

**Test** `SeatsTest.aCopyOnOtherMachinesHandsOverNoSeatOfTheOriginal`, written with the fix, fails with the comparison taken out. The tester's script passes.

**Cost** One number in each message of the gossip.
