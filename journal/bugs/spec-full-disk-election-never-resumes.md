# An election on a full disk never resumes

The tester of libraries, a model, filled the gateways' volume and paused the leader meanwhile. After the space was freed, nobody was ever elected.

If Ratis 3.3.0 can't write a candidate's new term, the election's thread ends. The member stays a candidate, and has no timer.

We compared the server's sources with those of 3.3.1, the only later release. Its elections are unchanged, so we stayed.
Reopening the replica would have been simplest, but that drops its floor, and it then waits for a leader that may be down.
`CandidateWatch` instead makes a candidate that has not bid for 6 s a follower again. That is safe at any time.
`Replica.stand` also turns Ratis's unchecked failure into the one that its callers expect.

`FullDiskElectionTest` found no quorum without the watch. Its leader stays down, which covers the lead about fewer full disks.

The first election after such a fault comes up to about 9 s after the failed one.
