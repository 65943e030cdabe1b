# A gateway that alone reaches no coordinator keeps the lead

**Found by** the core tester, a model.

**Showed as** runs that end as incomplete, with the whole bank called unreachable.

**Cause.** Only the Raft leader dials, and nothing made it give up the lead.

**Fix.** After 8 s without a link or a refusal, the leader has every member try a handshake with each coordinator (`RouteCheck`).
It steps down if another reaches more of them. Our first idea was to step down after any long silence, but then each outage of the
coordinators would have cost every bank an election every few seconds.

The same mistake was on the other side: a leading coordinator that a bank can't reach kept the lead. Followers hold a dialing
bank's links open, so the leader now asks them (`DialWatch`), and steps down after about 30 s.

**Test.** `LastingCutsTest`: three cuts that fail if nobody steps down, and a whole bank's outage that must cost no election.
The history check's `LastingFaults` makes the cuts on real processes.

**Cost.** While a bank has no link, its followers also open connections to the coordinators, which carry no message. If no
coordinator is reachable by all banks, the coordinators elect a new leader about twice a minute.
