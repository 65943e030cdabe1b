# The promises of 0.5.0, checked from outside

A model that wrote none of the code listed what the brief and the manual promise. It recorded what clients of unchanged processes sent and got back under faults, and held that record against the list.
Its programs share no code with the product or with the [history check](../docs/history-check.md), and are not in the repository.

## The two checks

**History.** Some thirty clients use two banks at once, by commands and over HTTP. They give up, repeat and overtake each other's requests. The checker verifies the receipts' order against the clients' clock, replays it, and compares every answer with the replay.

**Nights.** Usually five or six uneven banks go through night after night, so proofs, index updates and lazy answers are in use. Each night asks the full list, the day's, the day's against older neighbors, and random other questions.
Each list is compared bit for bit with a pooled brute force. The changes aim at what earlier runs may have proved:

- Tight groups that span banks fall to `k - 1`, `k` or `k + 1` members, and grow again.
- Last night's candidates are deleted, changed or surrounded.
- Their neighbors are deleted, get twins or other event times, or move to another bank.
- Loads are undone and replayed, and rows expire and are erased.

**Faults** are kills of one, two or all of a site's processes, pauses, partitions (also one-way, partial and flapping), emptied and old disks, flipped bits, and emptied or old folders of indexes and proofs.

## The promises

| Promise | Where | How it was checked |
|---|---|---|
| Only a committed list is published, and it is the pooled one for its snapshot, ties by id | The brief | Both checks, every list |
| An acknowledged record survives one machine's failure, and is in every later snapshot | The brief | Both: each snapshot's positions against the acknowledgements, and its lists against the replay |
| With a bank away, a run waits or is incomplete | The brief | A bank is cut off past a run's deadline and a night's |
| No site counts twice, and a rerun gives the same list | The brief | Counts and lists after faults in mid-run, reruns, `--cold` and `classic` |
| Only candidates and summaries leave, and a run reports its bytes | The brief | **In part.** Logged records lie in the window, and listed or sent ones are logged. No coordinator's file has sampled listed values, and no other site's has an attribute. Bytes add up, but were not counted on the wire |
| Windows, own lists, older neighbors and groups of questions are exact | lists.md | Brute force, also in combination |
| A provisional list is exact for the others, is never the latest, and never reaches the absent bank. The final one follows | runs.md, schedule.md | `--without` one or two banks, and a scheduled night with `--provisional` |
| Proofs and indexes change no list, whether kept, old or lost | method.md, index.md | Nights |
| Single and bulk scores are exact, and a right list passes its audit | scores.md, audit.md | Both |
| A load is whole or absent, and a key does its work once | loading.md, api.md | History |
| A write with an etag overrules no later change, and gets 412 only for one | api.md | History, for uploads, deletions and verdicts |
| Undo and expiry follow their rules, and compaction changes no snapshot | storage.md | Both |
| The highest version wins, and a replay revives nothing | changes.md | Nights, with CSV |
| A failover neither skips nor repeats a night | schedule.md | History pauses the leader as the night is due |
| An ended run never changes, and the latest list never goes back | runs.md | History, at all gateways |
| Verdicts last, revoked tokens stop, views and exports are logged, and a report's rows never change | api.md, privacy.md | History |
| A night stays within the cap | privacy.md | Nights under a tight cap, by the logs |
| All copies return without an operator, and no process ends by itself | failures.md | Both, within three minutes |
| A backup under load restores, and a bank that is behind stops runs | backup.md | The end of History |
| A lost hub is rebuilt from the banks | failures.md | Old lists and a new one. **See the find** |
| Folders of 0.4.0 open and give the same lists | The changelog | Nights that begin on 0.4.0 |
| A slow, silent or retired machine changes no answer | failures.md, storage.md | Nights, in [the second check](#the-second-check) |
| Nothing is acknowledged without the ledger, and a change that a put-back took away is in no list | runs.md | The second check |
| A load keeps its copies if the bank is put back while it runs | The README, which no longer excepts it | **In part,** in the second check |
| Scores go on after several gateways fail in quick succession | The same | **Not checked** |
| Only the live copy is linked, and a clone takes only a free link | backup.md | **Not checked** |

**Not checked:** size and speed; power loss, full or hung disks and wrong clocks; racks, Raft groups of five, moves, drills and changes of members; Parquet, SQL and the refusals of bad files;
the allowance, budget and windows' limits; the seal's cryptography, keys, sign-in and pseudonyms; that erased bytes are gone; backtests, cases, the pages and the Python client.

## Results

On the final code, `e00aa184`, with new seeds and one try each, **no promise was broken**:

| Check | Seed | Banks | Records, about | Faults | Committed changes | Shared lists | Own lists |
|---|---|---|---|---|---|---|---|
| History | 411 | 2 | 3,000 | 19 | 85 | 12 | 14 |
| Nights | 412 | 6 | 56,000 | 7 | 39 | 14 | 54 |
| Whole numbers, text ids, `k` = 9 | 413 | 5 | 15,000 | 6 | 36 | 18 | 57 |
| 40 features, top 1,000 | 414 | 5 | 250,000 | 7 | 35 | 13 | 44 |
| A cap of 230 | 415 | 5 | 56,000 | 5 | 27 | 3 | 10 |
| From 0.4.0, a bank away, a lost hub | 416 | 5 | 40,000 | 2 | 37 | 15 | 34 |
| 250 groups, `k` = 12 | 421 | 5 | 21,000 | 10 | 91 | 52 | 163 |
| Cold groups beside a schedule | 422 | 3 | 22,000 | 5 | 44 | 34 | 53 |
| All | | | | 61 | 394 | 161 | 429 |

Of the shared lists, 19 were provisional, 55 against older neighbors, at least 17 cold and at least 2 by `classic`. There were 169 scores and 3 changes of schema.
One night reached its cap exactly and ended as incomplete, and the next committed. All 1,819 records in that check's recorded traffic were in the disclosure logs.

Earlier, on `39aa30d9` and `e47c1d57`, 170 shared and 438 own lists were right, under 94 faults. One more check there was cut short by its time limit, and is not counted.

The checks had four cores of an overloaded machine, so a cluster saw at most 18 nights, and no proof reached its age of 32 snapshots. In Nights, one or two banks had three nodes, or none in seeds 413 and 422. The others had one, and lost no disk.

## The find

**`restore --ledger --from-banks` could restore an empty ledger, with exit 0.** If it was already waiting when the emptied coordinators elected their first leader, it found no members and asked no bank.
It printed "Its members are .", old runs were unknown, and all banks stayed refused. Nothing was lost, since a repeat brought all back. Given five seconds after the election, it was right three times in three.
`1f4fd2b3` fixes it. The script that showed it on both earlier commits passes on `e00aa184`.

## The checker's own mistakes

Four expectations were wrong, and were corrected before the final check. No second model reviewed that. A default schedule now starts two runs. Lists of runs now leave out single scores. The runs that `--provisional` adds to a night have `requestedBy` `operator`, which the manual doesn't say.
And an upload gets 412 if a later expiry covers the time of a row that it brings, even though none of its ids has changed. That is meant, and loses nothing, but api.md names only an expiry of one of its ids.

## The second check

Another model that wrote none of the code repeated the check after the changes since `59a9e8c5`: the catalog's deltas, reused masks, skipped chores, the ladder's new rules and the fixes for put-backs. **It found no broken promise,** in a much smaller sample.
It used an older version of History and a new, shorter Nights. That one has float features and integer ids, loads and reads records during each run, and finds neighbors with a k-d tree before it scores them bit for bit. Each seed had one try.

| Check | Commit | Seed | Nodes | Records, about | Faults | Committed changes | Shared lists | Own lists |
|---|---|---|---|---|---|---|---|---|
| History | `f2ad6e92` | 511 | 4, 3 | 3,000 | 27 | 13 | 7 | |
| Nights, cut short | `f2ad6e92` | 512 | 4, 1, 1 | 41,000 | 2 | 15 | 6 | 18 |
| Nights | `b7113ddb` | 513 | 4, 1, 1 | 63,000 | 7 | 77 | 33 | 99 |
| Nights with put-backs | `b7113ddb` | 514 | 5, 1 | 31,000 | 3 | 28 | 18 | 36 |
| History | `b7113ddb` | 515 | 3, 3 | 3,000 | 11 | 19 | 10 | |
| A first run and a cold one | `905da2d1` | 516 | 3, 1, 1, 1 | 30,000 | 0 | 6 | 6 | 24 |
| Nights | `905da2d1` | 517 | 3, 1, 1, 1 | 36,000 | 2 | 33 | 18 | 72 |

In seed 514 the bank was cut from the ledger before each put-back. Twice its three gateways went back to before an unacknowledged change, while two plain nodes ran on.
Once all five machines went back to a moment within a load. The loader exited with 1 and said that the bank no longer had it, and a repeat stored it. That load had already committed in the bank, so **the gap between a load's check and its commit was not hit.**

**The checkers' own mistakes.** Seed 511 exited with 36 violations, all from expectations older than the manual:

| Count | Complaint | What the record shows |
|---|---|---|
| 31 | An unlisted status | 428, for writes without an etag. So that seed committed no undo |
| 2 | Two runs for a night | One `full` and one `day`, the default |
| 3 | A scored record is not logged | All three are in the disclosure report, under their runs. The checker had asked only about listed runs |

Seed 515 ran with these corrected and with etags. Seed 512 ended at its first deletion, which also lacked an etag, so no list followed its second fault. A leftover stop file ended seed 516 before its nights. No second model reviewed the corrections.

**Not covered this time,** besides what the first check left out: a put-back in mid-compaction; the late confirmation that `905da2d1` fixes; provisional lists, tight caps, audits, bulk scores, versions and changes of schema; restores, a lost hub, take-overs and folders of 0.4.0;
traffic and other sites' files; text ids and more than six features; banks large enough for the extra wave of probes.
Up to three clusters shared four cores, so none saw more than seven nights.
