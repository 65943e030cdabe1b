# Status calls a rack survivable beside a full gateway

The disk tester, a model, filled a gateway's disk. Status said that a lost rack was survivable, and without the leader's rack the bank was down.

The count for racks included a member that has no room to write a vote. It no longer does, and a cut route now counts against racks as it does against machines. That costs nothing.

`RacksTest.aGatewayWithAFullDiskCanElectNobody` failed before. A disk that fails with room to spare counts only once a piece can't be stored on it.
