# Fault scripts that needed a takeover

Since 0.4.0 a restored bank answers nobody until the operator has run `aloof banks --take-over`. Five of the testers' scripts were written
before that, and could no longer tell. Each got that step, which must exit with 0. No limit, pause or verdict was loosened, and all five pass.

| Script | The step comes |
|---|---|
| `restores-K23-returning-node-empties-restored-bank` | After the restore, before the wait for the link |
| `limits-K10-restore-frees-points-and-turn` | After the restore, for `bank-01`. The control has neither |
| `restores-late-accept-loss-accepts-later-loss` | After the restore from `backup2`, before the wait for `BEHIND` |
| `restores-restore-succeeds-without-its-pieces` | After the restore and its possible repeat, before the run |
| `operator-isolated-drill-stops-production` | After the drill's restore, at the drill's own ledger |

The last one also took "Another copy" in the restore's output for the bug, which the drill's own ledger now says rightly. In its place, and before
the drill's takeover, it runs `aloof banks --take-over north` at production. Anything but "No copy of north waits" is the bug.

A sixth, `operator-snapshot-number-used-twice`, has a bank cut 200 snapshots after a restore of the ledger, which [now waits](bugs/tools-snapshot-in-hold-lacks-member.md) for
`aloof schedule --resume`. It got that step after its first restore. A checker, a model, found it as strict: the cuts, the second restore and the verdicts are as they were,
and without a snapshot it can't pass. It passes.
