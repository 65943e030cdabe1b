# Banks don't follow a move among five coordinators

The runbook tester, a model, moved five coordinators one by one. The bank learned no new address, and was cut off.

`CoordinatorAddresses` had a limit of its own, three, and refused every seating of five. It now uses the Raft group's. That costs nothing.

`CoordinatorAddressesTest.aMoveAmongFiveIsFollowed` was refused before.
