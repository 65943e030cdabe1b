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
