# Tests of nights, restores and the core that changed from b4b4ecfe to 40bb0199

No test file in these areas was deleted, and no seed was changed. A tester, a model that wrote none of the changes, read them. Files that only gained tests are left out.

| Test | Change | As strict as before? |
|---|---|---|
| backup/DrillTest | `revoke` of the drill's only gateway: exit 0 became exit 1 with "revoked at this bank" | Yes. It follows 1fcd1700 and deployment.md. A refused backup is checked too |
| backup/OneLiveCopyTest | A shut-out copy must refuse a backup key | Stricter |
| backup/UnlinkedLoadTest | An earlier release's folder must be refused too | Stricter |
| coordinator/CoordinatorTest, `Played` | May send notes before its hello | Yes |
| coordinator/CoordinatorTest, `emptiedCoordinatorsMakeNoBankForgetItsLedger` | Checks `start_over` is false in place of the refusal's text. `uncut` is no longer set | Stricter on its subject. Slightly looser otherwise: any refusal passes, not only `Strangers.REFUSAL` |
| coordinator/CoordinatorTest, a new member watches an earlier run or snapshot | A refusal became an exactly empty reply | Yes: still nothing leaks |
| gateway/privacy/TestBank | Runs get a deadline of 2 days, where they had 0 | Yes. Only the new `mayGoOn` reads it |
| history/CommandUser | Every command-line load has `--accept-stripping` | Yes for the checker's rules. The history check no longer meets that guard |
| ledger/ForgottenLoadsTest | Renamed, with the same cases | Yes |
| ledger/HistoryGapsTest | `follow` takes the current format | Yes. This helper doesn't replay formats 4 and 5, which retire forgotten snapshots |
| ledger/TestLedger | The list's bank is the run's first, not "a" | Yes |
| raft/ratis/TestRaftGroup | Counts appends and snapshot parts | Yes |
| server/process/StoreGateTest (new since b4b4ecfe) | The case "a backup key is admitted, a loader's is not" is gone | Yes: the gate no longer tells roles apart, and shuts out both |
| server/setup/KeyIssuerTest | Reserved names `aloof-backup`, `aloof-revoke` became `aloof:backup`, `aloof:revoke` | Yes, with the new test that the old names count as given out |
| sim/Analyst, a stop at the cap | Must name the bank, and needs used + needed > cap. `cap < records` and any rollback excused it before | Stricter overall. Looser in one case: after any loss (not only a rollback), entries count with repeats |
| sim/Analyst, a stop at the allowance | Only moved into `needed` | Yes |
| sim/Auditors | A refused grant no longer counts | Stricter |
| sim/LimitWatch | Same checks, and `CapCount` beside them | Stricter |
| sim/LostHub, Trial | New kind RESTORES | Yes. The old kinds draw the same random numbers |
| sim/Plan | The number of banks can be given | Yes: same order of draws |
| sim/Membership | "has not agreed to the snapshot's schema" excuses a run, for any bank that was ever removed or joined later | Looser. It doesn't ask whether a schema took effect while the bank was out, or whether it has agreed since, so a wrong refusal of such a bank passes |
| sim/Referee | Skips the schema check for snapshots that are forgotten and gone. Uses `forgotten_schema` | Slightly looser, only for snapshots that can't be run or read |
| sim/RunbookSimulationTest | A planted bug's source text follows the code | Yes |
| sim/ScenarioTest | Only one leader may ask for further records | Stricter |
| sim/World | A new helper | Yes |
| solve/ForecastTest | Also bounds the disclosed records by a quarter of the cap | Stricter |
| solve/MemoryConsortium | A limit on points, off by default | Yes |
| solve/VoucherWatch, SolverPropertiesTest | A claim is noted when sent, not when answered. The ring offset moves on after a miscount | Slightly looser, with reason: calls overlap. A voucher for a claim never sent still fails |
| solve/bank/PassesTest | The view is built by a helper | Yes |
