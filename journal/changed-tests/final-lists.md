# Tests that changed with the final lists

| Test | Change |
|---|---|
| `SchedulePageTest.banksJoinARollingWindowAsItMovesButNoneOfThePast` | It expected a member's window up to the present second to commit under the default policy, which is [the leak](../bugs/caps-member-cuts-day-under-standing.md). It now expects a refusal. `WindowEdgesTest` has the windows that are still joined |
| `MissingRecordsTest.aWindowEndsWithTheDayWhoseFeedsTheNightWaitsFor` | Its schedule is `classic`, and it also checks the run's method |
| `TestBank`, `TestLedger` | A run has a deadline, and a list names the run's first bank |
| `Analyst.capped`, `LimitWatch`, `Auditors` | [Stricter](../leads-about-nights.md#the-simulations-count-of-caps) |
