# Fault scripts that 0.5.0 outdates

Each got one new step, and no other change.

## Writes that replace something

| Script | New step |
|---|---|
| `history-late-raise-overrules-lowered-cap` | Each `PUT /v1/cap` names the policy's revision, read at the leader |
| `limits-erased-note-stays-in-raft-log` | The removal names the record's revision, which it reads first |
| `guards-resent-verdict-undoes-removal` | It reads the record's first and second revision from its history, where it took them to be 1 and 2 |
| `history-expiry-reports-wrong-count` | The undo sends the etag of `GET /v1/loads` as `If-Match` |
| The testers' history checker | So do its uploads, deletions and undos, and 412 joins its list of documented statuses |

## Feeds

| Script | New step |
|---|---|
| `feeds-zeroed-hash-files-revive-records` | It goes on when it finds no hash file to zero |

## Copies

| Script | The step |
|---|---|
| `operator-drill-folder-acts-on-production` | The drill's folder gets `aloof copy --new` and `aloof relocate` in place of a repeated `aloof setup site`, which now refuses other hosts |
| `restores-config-admits-bank-at-election` | `aloof copy --ledger --use first`, after the hub is set up anew from its authority alone |

Both pass.

## Checked by a model that did not write the change

The six copies differ from their originals only by these steps. The testers' history checker was not among them, and is not compared.
With no hash file to zero, `feeds-zeroed-hash-files-revive-records` injects no fault, so its pass shows no more than its control's.

## Lasting failures

`lasting_failures.py hub` ends by restoring a backup of the empty ledger, which can't help. Its copy takes the step that status now names, `aloof restore --ledger --from-banks`, and differs in nothing else.

On 1f4fd2b3, once each. They ran side by side on six cores, so their times say little. No list was wrong.

| Case | The right list came after |
|---|---|
| `rack`, up to one gateway | Nothing |
| `rack`, two gateways | Starting both, as status says |
| `rack`, both disks that held a load's commit | `aloof accept-loss`, as status says, and without that load. The script ends before this step, so a shorter copy took it |
| `dead` | Nothing. The seat was filled after 308 s |
| `hub` | The restore that status names |
| `bank` | The script's `aloof banks --remove`, and `--add` on its return |
| `member` | Starting the lost member, as status says |
| `upgrade`, from 0.4.0 | Upgrading the rest. Status says `VERSION`, though 0.4.0's command calls upgraded nodes down |

## Wrong units

`guards-new-records-pass-cap`, `guards-K20-night-loses-turn` and `restores-slow-backup-fails-on-compaction` load values of another size, which is now [refused](../docs/loading.md#wrong-units).
Their copies add `--accept-drift` to `aloof ingest`.

## The counts

| Build | Scripts | Right | Show their bug |
|---|---|---|---|
| 502180d4, before candidates were sealed | All 132, ten of them with a step from above | 131 | `history-K17-one-down-one-restarts`, a known issue that loses nothing |
| 502180d4, a919d234 and 14fa4b13 | The 10 of part 1 and F9, unchanged, with `--control` and without | 10 each time | None |
| 14fa4b13, with the final protocol | 26 more, of the solver and the banks' limits | 25 | None. `solver-full-region-fails-run` can't tell: on a loaded machine its run passed its deadline of 180 s. It took 171 s on 502180d4 |
| e00aa184 | The 10 of part 1 and F9, unchanged, with `--control` and without | 10 each time | None |
| e00aa184 | All 132 in one pass, those 10 included, and ten others with a step from above | 130 | `history-K17-one-down-one-restarts`, and `history-expiry-reports-wrong-count`, whose undo came too late |
| f2ad6e92 | The 10 of part 1 and F9, unchanged, with `--control` and without | 10 each time | None |
| b7113ddb | 15 more, once each, four of them with a step from above | 15 | None |

The other 96 have no result on 14fa4b13.

The 15 on b7113ddb are the four scripts under "Writes that replace something", both `limits-put-back-*`, `operator-K1-*`, `operator-K2-*`, and the first seven `loaders-*` outside part 1.
The four copies were written anew, and no second model compared them. Time ran out, so the other 107 have no result on f2ad6e92 or b7113ddb.

On e00aa184, up to seven scripts ran at a time on ten busy cores, and none was repeated afterwards. The ten copies were written anew from the steps above, and no second model compared them.
`history-expiry-reports-wrong-count` lost its own race, as in the table below: the expiry had position 3, so its 0 was true.
In a trial of the copies on the same jar, before the pass, its undo came first and it was right, with 300 at position 4.
The run of `solver-full-region-fails-run` took 162 s of its 180.

On 502180d4 and five busy cores, the first pass over all 132 gave 126. These five were run once more:

| Script | First | Cause |
|---|---|---|
| `history-expiry-reports-wrong-count` | Its bug | Its undo came too late. The expiry had position 3, right after the deletion, so its 0 was true, and an undo brings back no row that a later expiry covers. With the undo first it says 300 |
| `history-unreachable-leader-keeps-the-lead` | Can't tell | It found no leader in the metrics, before its fault |
| `load-scores-refuse-operators-run` | Exit 1 | Its copy lacked a Python module |
| `operator-upgrade-drops-tokens` | Can't tell | It needs a build of 0.2.0 |
| `restores-slow-backup-fails-on-compaction` | Can't tell | It lacked `--accept-drift` |

## A real data set

On 14fa4b13, a default schedule's night over the 14 files of `kdd99` committed the independent judge's list, bit for bit: 494,021 records, of which 1,545 left their banks.
