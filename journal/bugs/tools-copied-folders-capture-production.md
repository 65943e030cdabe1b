# Copied folders took over the live bank, or stayed down

**Found by** the tools tester, a model.

**Showed as** a drill from disk images, on other hosts, that production took for its own machines after a move. An acknowledged load was then stored only on the copies. With production gone, the same folders formed no group. Both needed a bank in which a seat had moved at some time.

**Cause** After the first handover, a data folder's seating names the members by address, and overrules the config. So the copies had no seats, and sent their heartbeats to production.

**Fix** When `aloof setup site` puts a site on other machines altogether, its configs get a new `place`. A folder that starts at another place notes the seating that it came with, and looks for those members where the config has their names. Later handovers hold as they are. Processes of different places tell each other nothing of their seats.

We first thought of trusting the config whenever it contradicts the whole seating. But the three old hosts of a group that has moved seat by seat look the same, and would have formed a second group.
Then we gave each config a map from old addresses to new ones, and read every seating through it. A tester broke that in three ways: [a smaller drill](again-smaller-drill-takes-production-seats.md), [an old host](again-old-host-never-gets-seat.md) and [a mended line](again-mended-hosts-line-keeps-bank-down.md).

**Test** `SetupTest.foldersThatAreCopiedToOtherMachinesLookForTheirMembersThere`, which fails without the new reading. Both of the tester's scripts pass.

**Cost** A setting, `place`, that configs written by hand must have too. All three members' folders must come along.
