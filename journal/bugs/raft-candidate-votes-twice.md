# A candidate can vote twice in a term

The tester of libraries, a model, read that Ratis 3.3.0 lacks the fix RATIS-2761. Nobody has shown it on processes.

An election raises its term under another lock than the one that votes take. So a member can grant a peer's bid while it becomes a candidate in that very term, and both can win.

`VoteGate` sees both the vote and the bid under one lock, and now holds back a bid in a term in which it has granted a vote.

`VoteGateTest` failed without that. It checks the gate's rule, and doesn't run the race.
