# Upgrading one process at a time

## The problem

An older peer neither sends nor heeds a new field. A local cluster of 3 banks with 3 nodes and 600,000 `planted` records
was taken from commit e145798 through 11 mixed states, and every cold and warm run had the old digest. That hid two
faults which leave the list right. Both were found by asking what each field's absence does, and then shown in tests.

| Field | Without it |
|---|---|
| `Measure.salts`, `ShardLook.salts` | Nodes remember nothing of a candidate, which costs time |
| `ShardReply.beyond_reach` | A gateway makes no deep probes at home, which costs time |
| `ShardReply.index_nanos` | A new gateway took the index time for zero, and started stand-ins at the first silence, as in the [slow bank](slow-bank.md) |
| `Survey.floor` | After a night with a high cut-off, new banks held their records back, and an old one filled the list alone |

## The index time

The gateway could have fallen back on the `index` tally where the field is missing. That tally has the same number in every
version, so ac0418b reads only the tally and removes the field.

## The floor

One old bank among 14 disclosed 1,410 records instead of 106 (420,000 `planted` records, top 300). A first attempt to show
this only thinned the banks for a night, and changed nothing. It took a burst of far records that was then deleted.

The coordinator could drop its guess when the best offer is under the floor, but a round with offers on both sides would
still favor the old bank. So it cuts every offer at the floor, as a new gateway does. An old gateway still doesn't keep
guessed batches to half of its cap.

## Given up

Rebuilding the solver changed nearly every message: tokens for ids, one log of candidates, and steps for regions. An old bank could
not have taken part, whatever the defaults of its missing fields. So the link and the calls between processes went to version 2, a
peer of another version is refused by name, and the upgrade is to stop all, upgrade and start all. Both cases above went with the
old solver, and no code is kept for older peers. What users have stored still opens, which `UpgradeTest` shows.

The ledger also stopped saving each round's scores. A new leader gets the candidates from the banks' disclosure logs, so nothing read
them, and they held ids that now stay at home. Old entries replay, with that field passed over.

## One site at a time

Each of the first six releases raised the one version that every connection's greeting carried, so all sites had to stop at one moment, even for a release with only fixes. The link had a number of its own in `LinkHello`, but the greeting refused a peer before that was read.
Now a link's greeting carries the link's version, and every other connection that of the calls within a site. Nothing but the link crosses a site's edge: a call from another site is refused whatever its version.

| How CI could notice a change of the link | Why not, or why |
|---|---|
| A digest of the `.proto` files | A comment would change it, and `rounds.proto` and `model.proto` also hold what never leaves a bank |
| One digest of the reachable messages | A failure doesn't say what changed, and two branches always conflict |
| A line for each reachable field and constant (chosen) | 820 lines that merge, and a failure names the field |

The record names the release that brought its version, and `.ci/record-link` refuses to change it under any later one. Otherwise recording would be the easy way around the check.
It can't see a field that keeps its form and changes its meaning, as `Survey.floor` above would have. That is left to whoever makes the change, and `Dialer.VERSION` says so.
