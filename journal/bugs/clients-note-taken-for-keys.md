# A note was taken for keys when its record could not be read

**Found by** the clients tester, a model.

**Showed as** With the gateway down, she typed U, B, N and a note. The record got no verdict, and the note's letters
stepped to another record and judged that.

**Cause** A record that is not among the rows has no form until it is read. Keys waited only while the reads were
pending, so a failed read let them go.

**Fix** Keys also wait after a read that got no answer, a 5xx or a 429, since it is made again. The panel does this, so
it holds for an undo, "Not saved", the Verdicts page and a lookup alike.

The same happened on a record that the bank doesn't know and that has no history, as from a wrong link. It now gets a
form that takes the letters and saves nothing. A record with a draft always gets a working one.

**Test** `KeysPageTest.keysWaitForARecordThatIsNotAmongTheRowsAndCannotBeRead`, and the tester's script.
`aNoteOnAnUnknownRecordIsNotTakenForKeys` failed before the second fix.

**Cost** While such a record can't be read, J, K and Esc wait too. A click leaves it.
