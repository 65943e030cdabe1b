# A crash just after a retirement stops the bank

A tester of leads, a model, retired a running gateway and killed the leader right after the handover. Four of five machines ran, and the bank stayed down.

The successor started like an emptied member, which must hear from all others before it votes.

It now takes over the leaving member's log and floor, and needs nobody else: [seat-transfer.md](../seat-transfer.md) has the design and its cost.

`SeatTransferTest.theLeaderLeavesAndTheFollowerWithTheOtherCopyStaysDown` found no quorum without that. `theLeaderStaysDown` is the tester's own case, and
`anEmptiedHeirMayHaveVotedAndSoHearsFromEveryoneFirst` shows that the rule for restarts stands.
