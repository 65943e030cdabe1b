# Five members with one down keep a leader that nobody can call

The disk tester, a model, killed one of five gateways and blocked the leader's port. It went on leading, and loads hung.

A leader gave way only if all others voted and missed nobody else. In a group of three that is a majority, but not among five. A slow leader stayed for the same reason.

It now gives way if some majority without it votes, and its members can call each other. That costs nothing.

`OneMachineTest.aLeaderOfFiveGivesWayWhileAnotherMemberIsDown` failed while all were needed.
