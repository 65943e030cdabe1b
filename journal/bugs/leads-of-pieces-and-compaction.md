# Leads on pieces and compaction

Models found these by reading, but for the last, which one saw in logs. None was shown on real processes. Each proved true in its test.

| Lead | Cause and fix | Test |
|---|---|---|
| `compact` exited with 0 past a damaged copy | Such a copy can't be wiped, and counted as done. It is now replaced, or the command fails and names it | `ErasureTest.aCompactionFailsWhile…` |
| `compact` skipped a node unnoticed | The command and the nodes asked different members who is down, so nobody compacted that node's partitions. The request now names those left out, and the warning comes from that same list | `ErasureTest.aMachineThatACompactionLeavesOut…` |
| A failed sync of the folder | The renamed files were unknown to the store until a restart, and so to every erasure. They now count as damaged, and are swept or replaced | `WipeTest.aFileWhoseFolderWasNotSynced…` |
| A failed wipe's journal | Its pages could go over a newer copy, and bring rows back or spoil it. A replay now passes over a file that is sound and that its pages would not leave as erased, and keeps replacements out meanwhile | `WipeTest.aFailedWipesPages…` |
| Endless merging | A full piece of integer tombstones is under a megabyte, so 200 became 200 again. A piece with the most rows now counts as large | `CompactionPlanTest` |
| `NullPointerException` after a restore | A chore asked for a partition that the restored bank lacks. That is now an outage, and the next turn asks anew | `CompactionPlanTest` |

Two other designs for the journal were dropped. Refusing a replacement until the wipe ends would keep a file with a bad sector for good. Skipping every sound file would trust a cache whose sync has failed.

**Cost.** A replay of the journal reads its files from the device.

See also [the full bank](full-bank-without-a-spent-piece.md), and [pieces of format 2](disks-misplaced-block-changes-the-list.md), which were fixed later.
