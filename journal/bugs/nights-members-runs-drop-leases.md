# Nine runs of a window drop the full list's leases

**Found by** the nights tester, a model.

**Showed as** a night that ended at the default cap of 5,000, after a member's runs that disclosed nothing new.

1. Start two banks with default policies and 8 features. Load 1,100 ordinary records at the second, and 300 very close ones of one day at the first.
2. Schedule `--question full:top=50 --question yesterday:days=1,top=20`.
3. Before each of two nights, load 2,800 far, tight groups, each with 8 members at the first bank and 52 at the second. Both nights commit and lease them.
4. By day, load 3 records at the first bank, and have the second ask `POST /v1/runs` for the top 20 of the last night's window, which holds the 300. Do that nine times.
5. The next full list needs 5,600 nominees and ends at the cap. After eight runs it commits.

The operator's runs do the same. By reading, later nights fail too until the cap is raised, since only a commit keeps leases.

**Cause** `BankRun.certify` passed every committed ladder run's last score to `Covers.keep`, which calls a lease weak if it is too wide for that cut-off. A window's can be far under the full list's. `Leases.age` drops a lease at the ninth such run in a row, if the bank's records changed before each.

**Fix** Beside a schedule, `Admission.question` sets every other run aside, not only the cold ones. Such a run uses and founds leases, and [changes no old one](turns-day-run-widens-leases.md).
Judging a lease by the cut-off that founded it was rejected: a run with more neighbors would still find it too thin. Without a schedule a bank can't tell which question matters, and every run ages leases as before.

**Test** `LeasePropertiesTest.nineRunsOfAWindowLeaveTheLeasesIfTheyAreSetAside` and `NightsTest.besideAScheduleOnlyItsOwnRunsDropOrAgeTheLeases`.

**Cost** A useless lease stays for nine nights, however many runs there are by day, and each of those tells the coordinator its count.
