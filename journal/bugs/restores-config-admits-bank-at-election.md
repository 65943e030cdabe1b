# A coordinator's config admitted a bank at an election

**Found by** the restores tester, a model.

**Showed as** runs that waited for a bank that nobody had added.

**Cause** `Ledger.lead` took in the leader's configured banks at every election.

**Fix** Only the founding admits them. A config still supplies the authority of a member that has none, which the upgrade from 0.1.0 needs.

**Test** `SettingsTest.aConfigAdmitsBanksOnlyAtTheFounding`. It failed before the fix. `LedgerTest.noListCoversABankThatHasLeftAndNoConfigBringsItBack` had asserted the admission, and now asserts that there is none.

**Cost** Ledger format 4.
