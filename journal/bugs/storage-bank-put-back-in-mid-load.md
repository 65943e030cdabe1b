# A load committed on copies that a put-back had taken away

**Showed as** seed 916188: a load committed with one durable copy. `PutBackInMidLoadTest` then showed that it could be acknowledged with none.

**Cause** Two machines confirm each piece, and then the loader commits. If all machines went back in between, to a moment when the load's ticket was open, nothing told the loader that the answers were void. Only a load with an etag or versions was bound to the catalog's history.

| Bind the commit to | Outcome |
|---|---|
| The Raft term | Not built. A bank that was put back counts its terms again, and can reach the same one |
| The catalog's history, which is drawn anew when the members may have gone back | Built, and the test still failed. The last member to start finds two voters and leaves the new history to them, so its commit can come first |
| The history, and a random number that each member adds to its first beginning or commit after a start | Chosen. Whichever member takes the commit has started since. It needs no further log entry or call |

**Fix** The two make up `Catalog.life`. A commit names the life that its loader saw before the check, and is overtaken in any other. A load then has its pieces confirmed again, which restores the second copy, or fails and can be repeated. An undo writes its pieces again. Old entries name no life, and apply as before.

**Cost** After a member's start, each load that is under way is checked once more, without the comparison of ids.

**Tests** All 15 cases of a load failed before the fix. The 6 of an undo passed, since it was bound to the history and they don't meet the race.

The new random numbers dealt `ScenarioTest.leadersThatDieInMidRoundShareOneBatch` anew, and it counted 10, 11, 11, 11. So did one of 20 seeds without the fix.
The first leader had asked for 11 records, and the test counted at its death, when 10 had left. With the same seed and faults, it now also allows for that leader's unanswered requests, and for nothing else. Counting later was not enough, since a gateway can die between logging a record and sending it.
