# An old coordinator stopped a restored ledger

**Found by** the copies tester, a model.

**Showed as** coordinators that never voted again, once one from before the restore was switched on. All three had been moved earlier.

**Cause.** Only banks gave their seating [a founding](restores-K23-returning-node-empties-restored-bank.md), so the higher version of the earlier history won. Banks compared the coordinators' seatings across histories too.

**Fix.** The leading coordinator commits a founding once the ledger has a snapshot or is restored, by the same code as a bank's leader. The old one's log is then [set aside](copies-replaced-member-stops-restored-bank.md). A bank takes another founding's seating only from a leader.
A founding from the first moment would let three emptied coordinators at addresses that the ledger has left answer the operator's commands.

**Test.** `OldMemberTest` and `CoordinatorAddressesTest.aCoordinatorFromBeforeTheRestoreUndoesNoMove`.
The first fails if an old log stays and answers, the second if foundings are not compared.

**Cost.** One log entry, for which the members refuse each other until they have all heard of it.
