# A leader that no follower can call keeps the lead

**Found by** the history tester, a model.

**Showed as** loads that hang, and 503 from the other gateways.

**Cause.** Its own appends are answered, so nobody stands for election.

**Fix.** Members ping each other once a second (`Contacts`), and each says whom its last three pings missed. A leader that both
followers miss, while they vote and reach each other, steps down and doesn't stand for 15 s. Only a failed call counts, never a slow one.

Followers could instead have refused a leader that they can't call. That would turn one follower's broken route into a lost
member, and stop the group when the other follower fails.

**Test.** `OneMachineTest`, which was marked as a known bug. The script's load takes 12 s.

**Cost.** Six small calls a second in each group.
