# Keys at any pace

## The problem

At 70 ms a key across the end of a page, verdicts were dropped or shifted by one record. With 150 ms of delay, a note's letters ran as shortcuts.
Each handler looked at what was on the screen, and ignored its key if the page was busy. One ignored `J` moves every later key to another record.

## Options

| Option | Against it |
|---|---|
| Fetch the next page ahead | It narrows the gap, and a slow link opens it again |
| A model of the desk apart from the screen, which takes keys at once | It needs the whole list, which may have 100,000 rows, and its own text editing |
| Keep keys back while the page waits, and play them again | Chosen. One module, and each handler stays as simple as at a slow pace |

Only the last was built. The page waits in four places: a step past the page, a look-up, a record that is not in the table, and a
second change to a record whose first is on its way. The last one replaced code that merged such changes, under which `F B D U` gave back
fraud when typed fast and benign when typed slowly.

A step that fails keeps trying. Dropping it, with the keys up to the next `J`, would shift all later ones. For the same reason `J` on the last
record leads to a place where keys do nothing, and a note's letters go into a field that is read-only.

## Found on the way

- The query library tells views of a change after a timer, so a key could come between a save's answer and the view's knowledge of it. That
  was the clash with one's own verdict.
- Under "None yet", verdicts that land after the next page's offset was computed push rows off its start, and `J` skipped them. A page
  is now trusted only if it adjoins the open record.

`KeysPageTest` types seeded random keys, with a random delay on each request, and compares the bank's verdicts with a model.
