# An update of an id leaves the old record (fixed)

**Found by** the tester of versioned rows, a model, on real processes.

**Showed as** two records for one, with exit 0, when a change file had an `update_preimage` with the old id and an `update_postimage` with the new.

**Cause.** Images from before an update were passed over.

**Fix.** Such an image deletes its id, as the earliest change of its version. Its stamp says so, and the other image overrules it from an earlier or a later file too.
If a file ends between the two, the record is gone until the next. A rejected row whose id and version can be read still overrules the image, so a bad update leaves its record as it was.

| Option not built | Why not |
|---|---|
| Pair each image with the next row | Delta Lake promises no order, and a file can end between them |
| Delete at the version less a billionth | With nanoseconds that can be the version of a real row |

**Tests:** `ChangeFileTest`, from `anUpdateOfTheIdEndsTheOldRecord` to `aRejectedUpdateLeavesItsRecord`.

**A second tester** found that a row with an unknown operation overruled no image, so its record was deleted. That is fixed (`soDoesOneWhoseOperationIsUnknown`).
If the version is the row's own `updated_at`, the image from before looks like a replay, and the old record stays. The manual now says that both images need the update's version.

Later, `LoneImages` came to refuse such a load: a record's image from before has its stored version, and an unknown id has one from after alone (`SplitUpdatesTest.aChangeOfTheIdIsRefusedIfItsImageFromBeforeHasTheStoredVersion`). A sound file looks so only if it is cut at both ends.
**Still open:** It misses a change of id whose record's last version comes in the same load, since the two rows of that version are then a sound update's. `SplitUpdatesTest.aChangeOfTheIdIsAlsoRefusedInTheLoadOfItsInsert` is expected to fail.
