# Pages disagreed, and some limits conflict with the brief

**Found by** a model that listed the promises of release 0.3.0. It numbered 33 contradictions (D) and 71 stated limits (E).

**Cause** A page gave a rule without the exception that another page gave.

**Fix** Where the product could keep the stronger statement, other fixes made it do so. Elsewhere the rule now stands with its exception.

**Test** None for the wording. D6, D28 and E15 were tried on real processes, and the rest read against the pages and, where in doubt, the code.

**Cost** None.

## Contradictions

| | About | Outcome |
|---|---|---|
| D1 | What leaves | The README lists what leaves besides candidates and distances. storage.md names positions and digests |
| D2 | How many leave | "A few thousand" is gone. The README gives the measured range and the default cap |
| D3 | Acknowledged loads | The product [keeps the stronger](operator-K3-unreported-load-vanishes.md): only an accepted loss takes one out of a list |
| D4 | The cap over all runs | It can't hold beside D5: either a run by day counts against the night, or it doesn't. privacy.md has a table of the true bounds. Only the budget is over all runs |
| D5 | The night's cap | The product [keeps the stronger](guards-K20-night-loses-turn.md) under a schedule. Without one a bank can't know which run is the night's, and the page says so |
| D6 | Single scores | They draw on the cap and not the allowance. All pages say so |
| D7 | Loosening | A restore [frees no turn](limits-K10-restore-frees-points-and-turn.md). The page names the unreported change, and the token without a date, which older configs need |
| D8 | The log misses nothing | Unless the bank loses all copies of it |
| D9 | Who decides | The bank decides on members' runs and on the amount. The ledger only gives back its own stricter settings |
| D10 | Passing for a bank | The operator can replace a member's authority, which is the way out of a stolen one. That gives no way into the bank |
| D11 | The latest list | It has a window if all scheduled questions do |
| D12 | Ready snapshots | They can be run unless a bank has left or lost them |
| D13 | Kept for good | A restored ledger lacks later runs, and the banks keep them |
| D14 | Recovery with a machine missing | [No safe fix](history-K17-one-down-one-restarts.md). testing.md says that its Raft is more lenient, and deployment.md what not to restart |
| D15 | Waiting copies | A restored one [always waits](operator-K2-drill-takes-over.md). The table is of a first dial |
| D16 | Three copies | Two at the acknowledgement, and the third follows |
| D17 | Versions of a row | Earlier ones are kept only for an undo |
| D18 | `aloof compact` | It ends the day for undoing only with `--end-undo` |
| D19 | Keys | All three pages give the 50,000 |
| D20 | SQL rows | The promise is for new rows. Changed ones are [a known issue](loaders-K4-watermark-misses-and-revives.md) |
| D21 | Leases and restarts | They outlast one, except for the newest witnesses |
| D22 | Barriers | The changelog says "no longer goes in rounds" |
| D23 | The backup key | It reads every record, and backup.md says so |
| D24 | The first token | It is an operator's. The authority can make any key |
| D25 | Revoking | One sentence has both exceptions |
| D26 | Loaders | Keys and tokens have roles of their own, and each page points to the other |
| D27 | Late records | Only a new run of their window lists them |
| D28 | A day's list | The README's example and `deploy/trial` give `--until`, without which they drew on the allowance. A stretched window [is agreed](clocks-moved-schedule-loses-two-days.md) |
| D29 | Clocks | The product goes by a group's median. testing.md says that the simulation tries only seconds |
| D30 | 1e30 | After scaling |
| D31 | Ties | By id, as the brief says. The bank's name decides only where two banks use one id |
| D32 | Pooling | Both hold: scores only fall, so a record that is ordinary at home can rise in rank |
| D33 | Small ones | 27 to 39 new records; half of the rows; backups began with 0.2.0 |

## Limits that are left

E14, E15 and E62's lost view are fixed, as are E10 for loads, E13's free turns, E16 for drills, E27 under a schedule, E34, E52's replaced file, E53's shared timestamps and E54's lost files.
No page warns of them. The limits that are not named here conflict with no promise, and stay in the manual.

These conflict with the brief's words:

| | Limit | Why it is left, and what would fix it |
|---|---|---|
| E1 | A bank of one or two nodes can't survive a lost machine | It has no majority then. Refusing such banks would end trials on one machine |
| E30 | A run's bytes omit its commit and the banks' copies of the list, can lose a round's replication, and count for each of two overlapping runs | The count is part of the commit. A later entry could add the rest, but an ended run's JSON would then change. Adding the known size of those messages beforehand would come close. Overlap needs a count by message, not by socket |
| E35 | Counts, digests, timings, the policy and revocations leave | Certificates, the check for lost data and the return of safeguards need them. The README lists them |
| E36 | A drafted stand-in or clip may be a sample's value, to seven digits | People read and agree on the draft before it leaves. `ColumnDraft` could round both to a hundredth of the column's spread |
| E41 | Narrow windows date a record | [Any exact window does](limits-K16-windows-date-a-record.md). A bank can decline them |

These narrow a promise, but take a deliberate act or more than one failure:

| | Limit | Why it is left |
|---|---|---|
| E3 | A key older than 50,000 loads loads again | Rows replace by id, so nothing counts twice. Keeping all receipts needs an archive on disk |
| E6, E8, E10, E11, E17, E18, E19 | What two lost disks, a lost site or a restore take away, and a bank's unreported safeguards | The brief covers one machine |
| E16 | A copy of the live folders is taken for the live bank while that is away | It can't be told from a restart. It is behind if it lacks an acknowledged load |
| E22, E23, E57 | Retirement, removal of a bank, deletion and expiry | They are asked for, and erasure needs them |
| E28 | A rerun out of turn or after a loss may end at a limit | It gives no other list, and a limit comes before availability |
| E37, E39 | Distances locate records, and a dishonest member can falsify a list | Limits of the method. Noise would make the list inexact. The README states them |
