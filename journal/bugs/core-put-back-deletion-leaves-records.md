# A deletion that was put back left a record

**Found by** the core tester, a model, with a replay of random undos.

**Showed as** a listed record of a deletion that stood. Two deletions shared an id. Both were undone, and then the second one's undo.

**Cause** An undo wrote nothing for an id that had no row before or after it. So undoing that undo neither deleted the id, nor saw that another change had touched it.

**Fix** An undo writes every id of its load, as a row or a tombstone. The put-back is then refused while the first deletion's undo stands.

**Test** `UndoTest.aDeletionIsNotPutBackInPartOverAnIdThatWasGoneThenAndIsBackNow`, which failed before the fix.

**Cost** A tombstone for each such id. An undo that 0.3.0 made has the gap for its last day.
