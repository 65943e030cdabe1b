# The last sweep of 0.5.0

Seeds 910000 to 919999 ran on `e00aa184`, and 9,997 passed. None gave a wrong list.

| Seed | What happened | Cause | State |
|---|---|---|---|
| 918690 | A loader threw an `ArrayIndexOutOfBoundsException` | Its bank was emptied in mid-load and founded anew, so a piece's holder was not in the layout | Fixed: such a copy counts for nothing. Its case in `RacksTest` failed first |
| 916188 | A load committed with one durable copy | One holder confirmed the piece. Then both of the bank's machines were put back to a moment when the load was open and only the other had it. The loader lived on, and trusted the old answer | [Fixed later](storage-bank-put-back-in-mid-load.md) |
| 919234 | A score was refused, since 16 of its bank's batches were running | The batches of gateways that died in a storm | [Fixed later](scores-dead-gateways-hold-room.md) |

## A planted bug that moved

`90f092b9` changed the line of `Fence` that one planted bug edits. The edit then matched another line, so `VariantTest` passed, and `aMissingFenceIsCaught` failed. It now names the new line, and seed 9 catches it. Its seeds and assertion are unchanged.
An edit must now match exactly one place, which one other did not. `VariantTest` now also compiles the missing fences and guards, which it had left out.
