# A run by day widens the night's leases

**Found by** the turns tester, a model.

**Showed as** a night that needs 145 of a bank's records and ended at a cap of 700. By day each of 2,000 leased groups had got one more member,
and the operator had asked for a window whose top 100 had absurd values.

**Cause** `Covers.keep` raised every new witness's radius to a share of the run's own cut-off, which hides a new lease's center. One such witness put an old lease's mean radius far over the night's cut-off.
The schedule's own second question could do the same, and so could one night with absurd values.

**Fix** An old lease goes by its own mean radius. A new member keeps its true radius, which includes its host's and so hides as much, and is left out if that is over four times the mean.

It was the third find of its kind, so all kept state now follows one rule: a run beside the schedule changes nothing that the night leans on.

| State | Such a run |
|---|---|
| Leases | Adds no witness to an old one, and neither revives nor ages it. It may found new ones, in half of the table |
| Kept neighbors and notes | Reads them. It used to add its own, and four runs dropped the night's |
| Hints | [Keeps none](turns-day-run-hints-cost-night.md). Their kind now has the window's days, since the schedule's week took the hints of its day |
| The index | [Displaces none](turns-old-schema-rerun-drops-leases.md) of another schema or later records |
| The first floor | Is a night's precedent only if no night is |

Letting it found nothing was rejected. Only a commit keeps leases, so after a first night that ends at the cap and is made up under a lifted one, every later night would end there too.

**Test** `CoveredRecordsTest.aHighCutOffWidensNoOldLease` and `aRunThatIsSetAsideNeitherAgesNorAddsToTheKeptNeighbors`, `SolverNightsTest.aDayAndAWeekKeepTheirOwnHintsThroughAChangeOfTheClocks` and
`PrecedentsTest.aNightFollowsTheLastNightAndNotARunByDay` failed before the fix. `LeasePropertiesTest.aRunThatIsSetAsideFoundsLeasesForTheNight` guards the exception. No test fills the table. The tester's script passes on real processes.

**Cost** A question that is only asked by day searches anew each time, and a record far from a lease's center is seated anew each night. Neither was timed. A window's hints are lost once, at the upgrade.
