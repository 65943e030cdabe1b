# A relocation mixed up racked machines

**Found by** the tester of the runbooks, a model.

**How it showed.** Four lines with the racks a, a, b and c were the nodes 01, 04, 02 and 03. New hosts "in the old order" became 01 to 04, and three machines refused their data folders.

**Cause.** Setup reorders lines to spread the gateways over the racks, and keeps no record of that. `relocate` dealt new lines out in the order of the names.

**Fix.** Where setup may have reordered, several new hosts need `name=`, and the refusal lists each name with its old address. Reordering the new lines as setup did would be a guess, since the new site may have other racks. The manual now says "in the order of the machines' names", which also holds after a line was added in the middle.

**Test.** `RelocationTest.linesThatSetupMayHaveReorderedMustSayWhichMachinesTheyAre`.

**Cost.** A bank in which some but not all machines share a rack needs the names even if its lines kept their order.
