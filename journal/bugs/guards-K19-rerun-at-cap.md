# A rerun can end at a cap that the first run met

This bug is open.

**Found by** the guards tester, a model.

**Showed as** an incomplete rerun of a committed question on its snapshot, with each cap set to what the first run had disclosed.

**Cause** Which records are offered depends on the order of replies and on hints, so a rerun offers a few that the first run didn't. `Discloser` gives up at the first that doesn't fit.

**Fix** None was tried. Skipping such a record is not enough: its bound stays in the bank's survey, so the coordinator would keep asking for it. `Discloser.recall` also gives hints only half of the room, although counted records are free. A rerun could first send all that its turn has logged, and give up only once no verdict can still bound the rest.

**Test** None yet.

**Cost** None.
