# A search mixed two positions

The independent tester, a model, found it in a recorded history: `find` gave a total of 43 with 42 records, while an undo deleted one.

A search found its ids at one position, and read their rows at the newest. So it could also show a corrected record under a card that it no longer had, or with its old distance.
All of a search's reads now share one position, and begin again together if a compaction has passed it: `StoredRecords.together`, with a test in `UndoTest`. No release had searches.
