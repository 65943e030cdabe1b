# Schema versions

## The problem

A run's own advice is to change a scale, and the only way to do that was to empty every site. The schema was in each
config, in the ledger and in each catalog, and any difference was refused.

## Decisions

None of the alternatives was built, and nothing here was timed.

**A piece names its columns in the catalog, by a number.** Stored files are unchanged, and 0 is the founding schema, so
old stores are version 1 without a migration. Pieces with different columns are never merged.

| Alternative | Why not |
|---|---|
| Rewrite all pieces at a change | Old snapshots need the old ones, so twice the disk, and a reload in all but name |
| One list of columns that only grows, with NaN for a missing value | A dropped feature costs space for ever, and finding what lacks a feature means reading all values |
| Columns by catalog position | An undo writes old rows at a new position |

A compaction counts small pieces for each set of columns apart. Otherwise eight pieces of eight sets would be merged into
eight pieces again and again. That was reasoned, not seen.

**The gateway sends the schema to its nodes with the question,** about 500 bytes a request inside the bank. A version
number would be smaller, but a node's view of the catalog may not have that version yet. The link carries neither: the
snapshot names its version.

**An index is kept under the digest of its schema.** It already checked its scales, but two features of one scale that
swap places pass that check with the same piece names. A coordinator keeps its hints and salts for each version apart.

**A bank closes the door before it says that it is ready.** Counting records that lack a feature is not enough, since a
load may bring one a moment later. The catalog remembers the last position at which a load lacked it, takes "ready" only
for a count at or after that, and then refuses such loads. Requiring the column from the agreement on would be simpler,
but would stop a bank's nightly loads until its exports have changed.

**A bank stops requiring a dropped feature only when it has pinned every snapshot that needs it.** The news of the change
and the request to pin an earlier snapshot can arrive in one message.

**Agreement is by command unless the policy says otherwise.** Whoever chooses the scales chooses which records leave.

**A smaller scale can put a stored value past 1e30,** where the index's margins no longer hold. A set of columns keeps
the scales that its loads were checked for. Only under a smaller one is a piece read, once in a process, for its largest
values. Such records hold the change back, and a run that meets one all the same is refused.

**Configs keep the founding schema.** The coordinators admit a bank that was founded with any version that is or was in
force.

## What the simulation found

In 2 of the first 40 seeds a run was refused with "its gateway's log says why". One bank had been out of the consortium
while a dropped feature came back, and the other was put back to before such a change. Refusing is right, but no one
could have acted on the reason. The bank now answers with a fault code of its own, and `aloof schema --bank` counts
against the version in force too. After that, 200 seeds found no fault in a change of schema.

## A restored ledger

Reading the restore of the ledger showed that it would use version numbers again. A bank that had settled version 2 could
never agree to a new version 2, and an old agreement could count for another schema. Skipping numbers, as runs do, would
give versions of ten digits. So a bank's knowledge and word carry the time of the ledger's last restore, and a later one
starts both anew.
