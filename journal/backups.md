# Backups

## The problem

The only backup was to stop a bank and copy every machine's folder: three copies of each record, an outage, and the same
machines to put them back on. The alternatives below were reasoned, not built.

## What to copy

| Option | Why not |
|---|---|
| Export records, and load them again | Loses old snapshots, receipts and positions, so every restore would be a loss |
| An export and an import for each state machine | Each new machine would have to remember to add them |
| One saved Raft state, and the files that it lists | Chosen. It is consistent by construction, and pieces and bulk files never change, so "incremental" is "skip the names that are there" |

Compaction may erase a listed piece while the copy runs. A pin or a lease would stop that, but a dead client's lease
holds back the erasure of deleted records, and it needs a new command. The backup takes a newer state instead, and has
only the latest changes left to copy.

Files that are there already are read back each time. That costs a local read of the whole backup. Without it a rotten
file would be carried along until the day of the restore.

The nightly job runs after a disaster too, and would have replaced the good backup with an empty one. The catalog's
`history` can't tell, since it changes at each restore, so the catalog got an `origin`.

That and a count of tickets were not enough. After a restore of an older backup, two loads raised the count again, and the job
replaced the only copy of a day. Comparing receipts would still lose a backup that is newer only by verdicts or
disclosures. So the test is descent: the same restore and a later Raft entry, or a restore of this very backup, whose digest
is half of the restore's key. Receipts are compared too, for folders that were put back without a restore.

## How to put it back

Writing Raft snapshot files into stopped machines' folders would be the least code on the server, but it takes a
command on each machine. So the state goes through the log in parts, and one entry switches over. The machines already
had `restore`, for snapshots from a leader. They got two hooks, `requireEmpty` and `merge`, which run before anything
changes: a backup that they can't take is a refusal, where an exception in `restore` would stop all members for good.

`merge` is there because an emptied bank isn't empty. It links at once, gets revoked tokens and lists back from the ledger,
and people may view those. It also reports its safeguards to the ledger ten times a second. One report between the
restore and a new comparison would have replaced the ledger's policy with the backup's older one, so a link ends at a
restore, and the number that ends it changes before any state does.

Pieces go first, under their old tickets. An empty catalog has ended no ticket, so no node sweeps them. That is why a
bank that has merely begun a load is refused.

## The ledger

A bank is normally ahead of the ledger's backup, and a ledger that went on counting would give a new snapshot the number
of one that the banks have pinned: a list without the loads since. Rebuilding the ledger from the banks' copies would lose
nothing, but no bank has all of it, and the ledger would have to trust them. It skips ahead instead. A jump by a million
fails when one backup is restored twice, which `BackupTest` does, so the numbers come from the clock. They are ugly.

## A restore always raises the position

`ConsortiumLifeTest` once got a committed list over 139 of a bank's records, about four fifths, just after that bank of five
machines was restored. The cause was found by reading. An emptied bank skips to a million past what it had reported, and a
restore went to a million past the backup, or stayed where it was. With a backup that is up to date these are the same
position. A node fetches the catalog when it is asked for a position that it has not reached, so until its next heartbeat it
answered from the empty bank's. The position now rises by at least one. Set up so in a simulated bank, a node read
0 of 175 rows before that change, and all after it. Sending the catalog's history with each of the solver's
calls would also do, but changes the protocol for what one position gives.

## Who may

A loader can't read values, and an auditor can't read verdicts. A backup reads both, and a restore sets the policy. So it
has a role of its own, and the site's folder, which holds the authority anyway, makes such a key in memory.

## What is left

Foreign points answered after the backup don't count against their limit. A change of policy that an auditor makes in the
emptied bank lasts only as far as it is stricter and the ledger has heard of it.
