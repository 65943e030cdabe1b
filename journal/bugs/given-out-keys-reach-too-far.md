# Given-out keys reach further than the manual says

**Found by** the tester of the fixes to guards and restores, a model.

**Showed as** an auditor's key that read the bank's own list, and an operator's key that gave a bank an authority of its holder's making.

**Cause.** Both calls asked only for the role. The manual was then widened to match, which mended nothing.

**Fix.** Only the bank's own folder reads its lists by command, and only the consortium's own folder gives `--replace`. A bank that has left needs `--replace` for another authority too, or its removal would be a way around.

**Test.** `CoordinatorTest.onlyTheHubsOwnFolderGivesABankAnotherAuthority`, which failed first, and the line of `gateway.OwnList` in `RolesTest`.

**Cost.** An auditor needs an analyst's token to read a list.
