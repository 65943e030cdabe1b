# Two undos made a feed bring back a deleted record

**Found by** the loaders tester, a model.

**Showed as** a whole range loaded again after two watermark loads were undone.

**Cause** Each load deleted all hash files but the newest note's, though the catalog keeps 16 notes for undo.

**Fix** A note has a generation, and `KeptFiles` keeps the files of the 16 before the committed one. It
deletes no file younger than two days, which may be that of a load under way.

**Test** `WatermarkCases.filesAreKeptAsLongAsTheirLoadsCanBeUndoneAndNoLonger`. It failed before the fix.

**Cost** Disk: up to 17 versions of each range that changes at every load, and more for a feed that runs over
16 times in two days. A new field in the note.
