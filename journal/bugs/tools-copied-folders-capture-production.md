# Copied folders took over the live bank, or stayed down

**Found by** the tools tester, a model.

**Showed as** a drill from disk images, on other hosts, that production took for its own machines after a move. An acknowledged load was then stored only on the copies. With production gone, the same folders formed no group. Both needed a bank in which a seat had moved at some time.

**Cause** After the first handover, a data folder's seating names the members by address, and overrules the config. So the copies had no seats, and sent their heartbeats to production.

**Fix** When `aloof setup site` puts a site on other machines altogether, each config gets the old addresses with the new ones, and `Seats` reads every seating through them.

We first thought of trusting the config whenever it contradicts the whole seating. But the three old hosts of a group that has moved seat by seat look the same, and would have formed a second group.

**Test** `SetupTest.foldersThatAreCopiedToOtherMachinesLookForTheirMembersThere`, which fails without the new reading. Both of the tester's scripts pass.

**Cost** A setting, `moved`, that configs written by hand must have too.
