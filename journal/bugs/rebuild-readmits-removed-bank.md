# A rebuild readmits a removed bank

**Found by** the tester of the fixes to guards and restores, a model.

**Showed as** a list with the records of a bank that had been removed. The operator had repeated its `--add` at the emptied hub, and missed the `--remove`.

**Cause.** The operator's admission overruled the banks' copies.

**Fix.** It counts only for a bank of which the copies show nothing. One that they show as a former member stops the rebuild.

**Test.** `RebuildTest.aRepeatedAdmissionBringsNoRemovedBankBack`, with and without the members in the status. Both failed first.

**Left.** A missed second `--add` can't be told from the removal of a bank that the operator won't wait for. The rebuild prints its members.
