# An erased note came back in the same tab

**Found by** the clients tester, a model.

**Showed as:** Back on a record whose verdict she had erased, the page showed it again, and her next
verdict stored its note.

**Cause:** The tab remembers what her changes left, and prefers that to a row without a verdict.
Neither her erasure nor a colleague's removal cleared it.

**Fix:** Her erasure is shown as any other change is. Any later read that shows no verdict clears
the memory too.

**Test:** `MishapsPageTest.anErasedNoteDoesNotReturnWithHerNextVerdict`.
Both cases fail without the two lines that clear the memory.

**Cost:** None.
