# A file that ends between an update's images deletes the record (fixed)

**Found by** the tester of leads, a model, on real processes.

**Showed as** "1 deleted" under `--strict`, and a list without its top record, which the source had only updated.

**Cause.** Any image from before without another row of its id and version was taken for a change of the id.

**Fix.** A changed id also leaves an image from after alone. `LoneImages` counts both kinds for each version at which an image would delete, and refuses the load if those from before are more.
The file loads together with the next, or after it if the id was kept.

**Not built:** passing the image over. If the update did change the id, the old record would stay for good, with no sign.

**Tests:** `ChangeFileTest.anImageFromBeforeDeletesNothingWithoutOneFromAfter`, which failed before the fix.

**Cost.** Such a file is refused. A load that changes ids reads its spool once more. A file that is cut at both ends was [fixed later](loads-record-is-gone-between-an-updates-halves.md).
