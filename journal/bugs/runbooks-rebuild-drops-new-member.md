# A rebuild drops a new member

**Found by** the runbooks' tester, a model.

**Showed as** a final list over 100 of 151 records. A bank had joined after the last snapshot, and `restore --from-banks` removed it, although the operator had just admitted it again.

**Cause.** The banks' copies didn't name the members, so the rebuild took them from the last snapshot.

**Fix.** The status that every bank copies names the members, and the ledger notes which banks the operator has admitted. A rebuild never changes the emptied coordinators' members. If only a config names a bank, or nothing names one of the history's, it is refused with that bank's name.

**Test.** Three cases of `RebuildTest`, which failed first. One replaces `aBankThatOnlyTheConfigsStillNameIsNoMember`, which expected a silent removal.

**Not enough:** keeping only the banks that were added by hand. A new member whose name had reached the configs would still have been dropped.

A rebuilt ledger now also asks each bank for what it pinned in its last ready snapshot (`aBankMustHaveWhatItPinnedLast`). So `confirm` with too old a receipt can hide only later loads.

**Cost.** Format 6 of the ledger, and about 30 bytes a member in each status.
