# The history check held traffic that is no run's against a run

**Found by** a full run of the tests on an overloaded machine.

**Showed as** "run 48 reports 27258 bytes between coordinators, and the relays carried 35856", 206 bytes over the limit.

**Cause** The check was wrong, not the report. It compared the report with all bytes between any two coordinators, from
before the request until after the answer. A report is short of the leader's lines by about 2,700 bytes of envelopes, and the limit was 8,392.
Four other things were in the difference:

| What | Measured |
|---|---|
| After a failover the check's client may go on asking through a follower, so its answers pass between the coordinators | 3,400 bytes more on the leader's lines with a list of 100, and more between the followers |
| The followers ping each other and compare clocks, which the leader never sees | 1,300 bytes for each second of the run |
| The leader's heartbeats before the start and after the end | 4,200 bytes a second |
| A slow follower gets the last write after the answer | The report was up to 831 bytes above the relays' count, which also failed |

The failed history fits the first two: its leader had been paused, the run took only a second, and the next run, of 0.4 s, was 6,407 short.
The route itself is not in the record. On real processes, a client that was left with a follower by a paused leader gave 8,907. Load was
the first guess, and is enough by itself: a run of 10 s gave 14,971. The change to the shares of overlapping runs has no part in it.

**Fix** `RunMeter` asks the leader directly, and reads only the leader's lines: at rest, before the request, after the start, before the
last write and after the answer. `ByteRules` takes the last write's size from the follower that was not slow, and excuses the
measured idle rate for the time outside the run. A new rule excuses nothing: the report holds all that moved while the run was surely
under way, and the list's scores. The banks' rules have the same limits, since their links idle at 40 bytes a second, but the reading waits
for a slow bank's copy of the list. A run that meets an election is metered anew, since [a failover loses counts](bytes-K25-run-bytes-are-inexact.md).

It could still fail if both followers stall through six or more rounds and then get them after the last write is proposed. The
report would then really lack those bytes.

**Test** `CheckerTest.replicationIsHeldToTheRelaysAlsoOnASlowMachine`. On real processes and a loaded machine, 50 runs were metered, 40 of them while
every process was paused at random for up to 1.5 s. Each had at least 2,300 bytes of room on either side, and 8 reported more than
had crossed by the answer. A report that was 4,200 bytes lower would have failed in all 50, where a short calm run used to pass with 5,000 less.

**Cost** None in the product. The manual now says that `replicationBytes` are those of the leader's connections.
