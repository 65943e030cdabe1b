# What 0.5.0 admitted, and what became of it

Models listed every loss, wrong answer, leak, crash or hang that the journal and the manual of 0.5.0 admitted. A second reader, a model that wrote none of the product before, gives each outcome here.
It read the code of the fixes and of the limits, and ran nothing for this table. Leads without a cause rest on the journal alone.

**Meant** is a behavior that the manual states, and that follows from a setting, a fixed bound or the method. **Open** includes leads that nobody has shown. [The last section](#open-without-a-test) has what is open and has no test.

| What was admitted | Outcome |
|---|---|
| **Raft and a bank's machines** | |
| With one member down, another's restart stops the site | [No safe fix](bugs/history-K17-one-down-one-restarts.md) after a crash. Open for an orderly stop: [see below](#the-arguments-read-again) |
| A restored bank of one machine once committed nothing for three minutes | [Open](bugs/lone-member-commits-nothing-after-restore.md). It has not come back, and has no known cause |
| Half of the first loads fail in a bank of 200 | [Fixed](bugs/bank-of-200.md), as far as one host could show. That file says what has been run |
| Two disks that are lost at once can take the last commits or a load | No safe fix: a commit is on two of three. The bank is then behind, and no list commits without the operator's word |
| A slow disk holds up an undo | Disproved [by reading](leads-of-the-core.md) |
| A bank that is slow in over a third of its machines holds up the run | Meant. Nobody else has its records |
| A long test found "no sound copy" three times | [Fixed](storage-compaction.md#a-loss-that-was-none), though it is only inferred that the race was the same |
| **Restores and copies** | |
| After a put-back, a revoked machine's key can join the Raft group until the link | [No safe fix](keys-after-a-put-back.md) that lets a bank start without the hub |
| After a put-back, a revoked key reads a node's store | [Fixed](bugs/chase-revoked-key-at-nodes-store.md) |
| Revoking the last gateway passes for confirmed | [Fixed](bugs/chase-last-gateways-revocation-unconfirmed.md) |
| If ledger and bank both go back, confirming an older receipt hides a loss | [Narrowed](bugs/restores-ledger-and-bank-both-put-back.md). No safe fix for a load that no snapshot held |
| They then forget revocations and tighter limits too, as does a bank alone before it has reported them | [No safe fix](keys-after-a-put-back.md). The command exits with 1, or the API answers 503, for a revocation that is not yet reported |
| They also forget what has left, so a cap can be passed | [Narrowed](bugs/nights-restored-ledger-forgets-spending.md). No safe fix for a run that no other bank has heard of |
| A bank that loses data loses its later verdicts, tokens and entries of the log | No safe fix: these must not leave the bank. The counts come back, and the log says that it is incomplete |
| A drill honors revoked tokens | [Fixed](bugs/chase-drill-honors-revoked-token.md) |
| A backup is not encrypted | Meant. The manual has its disk encrypted |
| An exact clone takes the bank's link when that is free | [No safe fix](bugs/operator-clone-passes-for-a-successor.md). It is behind if it lacks an acknowledged load |
| A drill of 0.3.0 has production's id, and an upgraded bank links to any copy of the ledger | No safe fix: those folders name no copy. Both are upgrade steps of 0.5.0 |
| `--before-joining` on a member's emptied machines skips the confirmation | [Fixed](bugs/chase-before-joining-load-is-lost.md) |
| A snapshot is ready although a restored bank lacks it | [Fixed](bugs/chase-ready-snapshot-that-a-bank-lacks.md) |
| A bank's replaced machines feed a rebuild | [Fixed](bugs/chase-old-copy-feeds-rebuild.md), unless no bank has heard of the take-over |
| A rebuild takes a run on one bank's word, and forgets the schedule and the retention | [Meant](lost-hub.md): no other witness is left, and no night starts before the operator resumes. Members and [revocations](bugs/runbooks-ledger-restore-revives-operator-key.md) now come back |
| After a restart of all gateways without the link, the bank serves nobody. Without the link it takes no load | [No safe fix](tokens-after-a-restart.md), since a restart looks like a put-back. One command ends the first wait |
| A removed bank releases its snapshots at once | [Meant](provisional-lists.md). Nobody would tell it when to erase them |
| The advice after a coordinator's move from a key's folder has no test | [Open](bugs/moves-sound-moves-refused.md) as a gap in the tests. The message is right |
| **Loads** | |
| A late upload revives an erased record | [Fixed](bugs/chase-late-upload-revives-erased-record.md) for an upload that is under a day late |
| A second header that is a valid row, or totals under an id such as `Q1`, load as a record | [No safe fix](leads-of-loads.md): they are a record's very bytes |
| An insert at the version of its id's deletion is passed over | [No safe fix](bugs/feeds-replay-revives-at-equal-version.md) |
| An id that changes under the row's own `updated_at` leaves the old record | [Fixed](bugs/feeds-changed-id-leaves-old-record.md) by a refusal, if an earlier load stored the record. Open, with no safe fix, if its last version is in the same load |
| A file that ends between an update's images deletes the record | [Fixed](bugs/chase-file-cut-between-images-deletes-record.md). [Open](bugs/loads-record-is-gone-between-an-updates-halves.md), with no safe fix, for halves that aren't marked |
| `--completes` can't see a replica's lag, a proxy's filter or another driver's hidden rows | [No safe fix](leads-of-loads.md) but `--expect-rows`. What it can see refuses the day |
| A foreign table that is refilled can load in part | [Open](bugs/sources-refilled-foreign-table-loads-in-part.md), and now shown. It draws a note, and completes no day |
| `--changes versioned` misses a change under an old watermark, or after a return to an earlier query | Meant. The option says that there is none, and the default sees both |
| A row that the database deletes stays. One whose watermark falls is taken | Meant: a feed copies what its query shows. A lagging log of deletions is [fixed](bugs/chase-lagging-deletion-log-deletes-reload.md) |
| A feed whose last load before 0.5.0 saw half its table can revive records | [No safe fix](what-a-feed-cannot-know.md). The changelog now says so |
| A Zstandard file that is cut between frames, or a CSV file between rows, loads in part | [No safe fix](bugs/feeds-cut-zstd-loads-in-part.md) without a count or a checksum |
| A Zstandard window can need 2 GiB | Meant. It lies outside the heap, and a larger one is refused |
| Checksums are not compared, and a JSON manifest takes two paths for one | [Both](bugs/chase-checksum-list-misses-cut-file.md) [fixed](bugs/chase-json-manifest-misses-namesake.md) |
| Earlier jobs' files beside a `_SUCCESS`, or a duration that its file doesn't mark, load | [No safe fix](known-sources.md): a sound append and a sound integer look the same |
| A Hive transaction past ten million whose number reads as a date is not known by its name | [Open](bugs/sources-listed-file-not-missed.md), with no safe fix by that name |
| New bad rows hide behind deleted ones | [Fixed](bugs/chase-new-rejects-hide-behind-old.md) |
| Wrong units load in one file of many, or after such records were deleted | [Both](bugs/chase-one-file-in-cents-fills-list.md) [fixed](bugs/chase-deleted-cents-disarm-unit-check.md) |
| Wrong units load under a factor of 20, or with under 100 values | [No safe fix](wrong-units.md#what-it-misses): a peak day moves as far. From eightfold they draw a warning |
| A few card numbers pass as ids, and pseudonyms are off by default | [No safe fix](pseudonyms.md#card-numbers): one number in ten looks the same. More spellings [are caught](bugs/sources-formula-guarded-card-ids-leak.md) |
| A load without a time's or an attribute's column strips it from records | [Fixed](bugs/sources-announced-feature-drops-attribute.md): it is refused |
| A row without a time never expires, and a repeated local time is read as the earlier | Meant. The first draws a warning |
| An expiry reported 0 in two passes of its script | [Disproved](scripts-of-0.5.0.md#the-counts): the script's undo came after the expiry, so 0 was true |
| **Nights and the solver** | |
| A lone coordinator with a fast clock skips a night | [Open](bugs/nights-failover-to-fast-clock-skips-night.md). It could ask the banks: [see below](#the-arguments-read-again) |
| A run that keeps no proofs can spend a cap and give no list | [Open](bugs/bytes-K21-ladder-heap-and-spent-cap.md), with no safe fix |
| Scores without a long tail get no list | No safe fix. An exact list would need most records to leave |
| A run failed after a change of the leader, and other orders of messages might too | [Fixed](bugs/solve-late-confirmation-stalls-run.md) for the order that was seen. Others are open, and not shown |
| An index on the heap is not counted, and a million candidates end a small node | [Open](bugs/solve-heap-is-not-all-counted.md) |
| A floor that is far too low has each night refused | [Disproved](leads-of-the-core.md) by `LowFloorTest` |
| A failover leaves bytes uncounted | [No safe fix](bytes-at-least.md). The run says so |
| Without the spare night, a late night leaves the next only the rest of a cap. So do the reruns before an upgrade from 0.4.0 | The first is [open](bugs/nights-late-make-up-shares-the-cap.md), with no safe fix: the bank's limit comes before a list. The second is [fixed](bugs/nights-old-reruns-cost-the-first-night.md), but a night that failed under 0.4.0 still needs a grant |
| A record that is loaded after its night is in no later day's window | Meant. `--wait-until` waits for it, and the list names a late feed |
| One member of a tight group in 10,000 leaves for nothing, and a full region offers more than it must | The first is [open](bugs/solve-member-misses-its-nominee.md). The second is meant: a region's size is fixed, and it [offers more only when it must](night-accounts.md#leads). Both stay within the cap |
| Groups that go first late leave members without a proof | [Open](floors-and-wide-groups.md), and seen only under a change that was taken back |
| A negative zero that an earlier release logged is new once more | [Open](bugs/limits-negative-zero-is-new-again.md). It only holds more back, and once |
| After a change of schema a run can't ask for earlier candidates. Five questions age their own proofs | Disproved [by reading](leads-of-the-core.md) |
| A provisional run on very many grouped records may end at the allowance | [Meant](provisional-lists.md), and not measured. It names the auditors' command |
| A `classic` run in small batches, and one with a full region, each once passed a trial's deadline | Open, and probably only slow. Like runs [ended in 112 s](trials-of-sealing.md) and [162 s](scripts-of-0.5.0.md#the-counts) |
| Each run walks a month of history | No fault, [by reading](leads-of-the-core.md). It costs only time, which was not measured |
| Some explanations took 25 s under 200 analysts | [Open](batched-scores.md), and not tried again. [A storm of searches](bugs/strain-fifth-list-starts-search-storm.md) that would fit is fixed |
| **What leaves, and who is trusted** | |
| Candidates leave with all their values, and a small bank's default cap exceeds its records | Meant: that is the method, and auditors can lower the cap |
| A member can keep, link and locate records, and a member or a coordinator falsify the list | No safe fix. Exact distances locate a record, and noise would make the list inexact |
| A dishonest coordinator reads candidates unless every bank sets `member_authorities` | [No safe default](sealed-candidates.md#who-signs). The README now names the condition, and `aloof doctor` warns |
| With a gateway's stolen key it does so anyway, since banks don't hear of each other's revocations | No safe fix: [see below](#the-arguments-read-again) |
| The operator can date a listed record to 90 minutes | [No safe fix](bugs/limits-K16-windows-date-a-record.md) but fewer windows |
| Any node's key speaks for its bank, and the operator says which authority stands for a member | Meant. Replacing one now needs the consortium's own folder |
| An expired key keeps its connections, and a key works from any host | Meant. A revocation ends both |
| An upload that is being loaded outlasts its token, and a session its holder's groups | Meant. The upload can be undone, and the session ended |
| An idle node keeps other banks' candidates | [Fixed](bugs/idle-node-keeps-candidates.md) |
| Proofs show roughly where a candidate lay | [Meant](durable-proofs.md). Without them it would leave again each night |
| The log can name a record that never left | Meant: it is written first, so that it misses none |
| After an erasure, digests and stamps confirm a guess, and centers outlast their records | [Meant](erasure-in-place.md#what-is-left): repeats and replays need them. [An id](bugs/chase-stamp-keeps-erased-id.md) and [a record's values](bugs/anchor-keeps-erased-values.md) that stayed whole are fixed |
| **The pages** | |
| A float64 that fits a float32 is shown rounded | [Fixed](bugs/pages-digits-are-guessed.md) |
| A word that is typed outside a field acts once | [Fixed](bugs/pages-word-outside-the-note-acts.md) |
| After a restart without the link, confirmed loads show as not confirmed | [Fixed](bugs/pages-restart-forgets-confirmations.md), but for a load in the second before a crash |
| Typing through an input method while keys wait may go astray | Open, and not tried |
| Only the newest 100,000 replaced verdicts are kept, and a bank stops at 200,000 verdicts | Meant: they are in the gateways' memory |

## The arguments, read again

The second reader tried to refute each argument that a limit has no safe fix. All of this is reasoned.

| Limit | The attempt | Result |
|---|---|---|
| One member down and another restarted | The argument rules out marks in the restarted member's folder, since an old copy has them too. But a member that stops in order could leave its last term and entry in the memory of the one that stays up, which hands that to one successor only | **Holds for a crash only.** A planned restart could be made safe. It is a second way to get a floor, and was not built |
| A revoked machine joins after a put-back | Elect nobody before an outside word | Holds as a trade. That would close it, and no bank could then be read or restored after a power cut without the hub |
| An older receipt hides a loss | Other banks' snapshots name the bank's positions | Holds for a load after the last snapshot. A rebuild uses the earlier ones. **A restore from a backup could too,** and doesn't |
| Lost revocations and limits | Let other banks hold them | Holds. They would learn a bank's policy, and a change since the last report would still be lost |
| Lost counts of what left | Other banks' copies of each run have every bank's counts | "Nobody has the counts" is too strong. A rebuilt ledger takes them from there (`Spendings.seed`). **A restore from a backup could too,** and doesn't |
| A lone coordinator's clock | The banks send their own clocks with their spending, so it is not the only one | **Doesn't hold as an impossibility.** It is a choice: a bank would get a say in the others' deadlines and retention. The manual asks for three coordinators |
| A cap that is spent in vain, also by a small top | Stop at half of the cap, or guess the tail | Holds. Either ends runs that fit, and the limit itself is never passed |
| An exact clone | Bind a copy to its host's identity | Holds. An image has that too, and a sound move of a disk would be refused |
| Uncounted bytes | Followers report their counts | Holds. It narrows the gap, and both ends can still die before they count |
| The seal against a dishonest coordinator | Remember each bank's authority from its first run | Holds. The coordinator carries that run too, and the way out of a stolen authority is to replace it |
| The seal and a revoked gateway | Pass each bank's signed revocations on to the others | Holds. They would travel through the coordinator that the thief controls. It would help only if the revocation came first |
| An id that changes under `updated_at` | Such a load has a lone image from before at the stored version, and a lone image from after under a new id, at a version without an image from before | **Refuted.** A sound file looks so only if it is cut at both ends, and such files are refused elsewhere. It is now refused |
| An insert at its deletion's version | Refuse one whose values differ from the deleted row's | Holds. An update and its deletion may share a version and come in either order |
| Totals, second headers, a cut between frames or rows, a few card numbers, hidden rows, half an old feed, unmarked halves | Look for any byte that differs from a sound source's | Hold. None does |
| A Hive transaction that reads as a date | Refuse all such names | Holds as a trade. It takes ten million writes to one table, while folders that are named by dates are common |
| A dropped record's export has its old score beside its new values | Give the earlier list's values, or none | **Doesn't hold as an impossibility.** It [now has the earlier values](bugs/export-gives-old-score-to-new-values.md) |
| A late night without the spare leaves the next the rest of a cap | Let the next borrow from the one after | Holds. That is the spare night, which the bank's auditors have not agreed to |
| A cold rerun needs records that the warm night didn't | | Holds. That is what `--cold` asks for |
| A late row fetches the whole table | Sum the rows by ranges in the database | **Refuted:** 0.5.0 [does so](settled-ranges.md) |

## Open without a test

Each bug whose file calls it open has words in the README's known issues, and a test whose `@KnownBug` names its file. These are the exceptions.

| Among [the known issues](../docs/limits.md#known-issues) | Why it has no test |
|---|---|
| [A restored bank of one machine committed nothing](bugs/lone-member-commits-nothing-after-restore.md) | Nothing is known to bring it about |
| [A million candidates, or very many snapshots](bugs/solve-heap-is-not-all-counted.md) | Only a process that runs out of heap shows them. The index on the heap has a test |

That page doesn't list the following one by one. A test that must fail needs a case that does, and for most of them nobody has one.

| Lead | State |
|---|---|
| Other orders of messages may stall a run after a failover | Not shown in about 1,000 seeds |
| With 64 runs at once, the coordinators "don't lead" | Seen once on an overloaded machine |
| Groups that go first late leave members without a proof | Seen only under a change that was taken back |
| Two runs passed a trial's deadline, and some explanations took 25 s | Slowness under load, which no deterministic test shows |
| Typing through an input method while keys wait | Not tried |
| A bank of 200 whose first loads are large | [More than one host can try](bugs/bank-of-200.md) |
| A negative zero that an earlier release logged is new once more | It counts a record once too often, and never too seldom. No fix is possible, since the log has only a digest |
| [Reading a Raft snapshot makes three copies](bugs/raft-snapshot-copies-the-state.md) | It costs memory, and no process was seen to end of it |

What has no safe fix because a sound source, a restart or an honest member looks just the same is among [the limits](../docs/limits.md#limits).

## What fixes have left

These files name a remainder of their bug. None of these remainders has a test that is expected to fail, or a line of its own among the known issues, and most were only reasoned.

| Kind | Remainders |
|---|---|
| What an earlier release wrote | [A key's name](bugs/api-key-named-aloof-backup-skips-gate.md), [its stamps](bugs/chase-stamp-keeps-erased-id.md), [a feed's note](bugs/feed-note-keeps-watermarks.md), [Raft entries](bugs/disks-erased-values-stay-in-raft-log.md) |
| Nobody there knows better | [A first `--before-joining` at emptied machines](bugs/chase-before-joining-load-is-lost.md), [a take-over that no bank has heard of](bugs/chase-old-copy-feeds-rebuild.md), [a missed `--add`](bugs/rebuild-readmits-removed-bank.md), and revocations that [a browser](bugs/api-token-sent-to-revoked-gateway.md), [emptied machines](bugs/emptied-bank-takes-revoked-backup-key.md) or [a restored ledger](bugs/runbooks-ledger-restore-revives-operator-key.md) have not heard of |
| Versions | [An id that is a date](bugs/feed-note-keeps-watermarks.md), which a try did not show, and [dotted dates without a pattern](bugs/loads-deletion-reads-dotted-versions-day-first.md) |
| It fails aloud, or costs more | [A disk that something else has filled](bugs/full-bank-without-a-spent-piece.md), [a large undo under the keep rule](bugs/history-keep-rule-starves-undo.md), [a score that counts again after a failover](bugs/history5-gateway-repeats-a-finished-score.md), [records that tie the cut-off](bugs/solve-equal-hints-leave-again.md) |
