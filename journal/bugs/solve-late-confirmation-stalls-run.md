# A run fails with records open and no work

Seed 930576 on `f2ad6e92` broke that invariant, just after a change of the leading coordinator. No list was wrong.

The bank rested as it does while it waits for a check of its proofs, but no longer asked for one. Only new guidance has it go on, and none was due.
We infer that the old leader's confirmation arrived after the new leader's guidance. We saw the state, and didn't trace the messages.

A leader that would fail so now first makes one check. The bank could instead go on asking, but then every run's surveys would change. `LateCheckTest` failed first, and the seed passes.

That sweep had seeds 930000 to 931199, and 1,195 passed. Three [waited for a scrub](storage-abandoned-run-holds-scrub.md), and one [had a load refused](storage-relay-to-forgotten-machine-refuses-load.md).

That code and its test have since [been deleted](../changed-tests.md#when-the-old-drivers-were-deleted).
