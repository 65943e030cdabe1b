# A backup of folders that were put back replaced a better one

**Found by** the operator tester, a model.

**Showed as** a nightly backup with exit 0, after which the only copy of three verdicts was gone.

**Cause** `SiteState.continues` compared the last load's receipt and the Raft index, which falls with the folders and soon rises again.

**Fix** Saving a state for a backup first commits a random stamp to the group's log. A backup replaces only one whose last stamp it holds. That covers every state machine, at banks and in the ledger. A backup of an earlier release has no stamp, and is judged as before, once.

**Test** `BackupTest.aBackupRemovesNothingThatOnlyItHoldsOrThatItDidNotWrite`, for the folder that is newer only by a change of policy. It failed before the fix.

**Cost** One entry in the log for each backup, at feature level 4. A folder that was last written over 10,000 backups ago can't be replaced.
