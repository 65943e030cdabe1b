# A cap over any 24 hours, and who may ask

## The problem

The cap held for each run, and any member could start runs. In a trial of the first release, one member's
`top` of 100,000 took 12,390 records from another bank before it ended incomplete, and six questions in a minute took
16,806 of 123,900. The loader's key could raise the cap, and nothing recorded that.

## Where the limits are decided

The first release decided in the state machine (disclosure-log.md). With windows of 24 hours and 30 days that would make
every member hold a month of ids, read files while it applies an entry, and need a new feature level for each change of
a rule. This was reasoned, not built.

Now the gateway decides, and the batch names the version of the log and policy that it was cleared against. The state
machine logs it only at that version. Two gateways are still serialized, a lowered cap still stops a batch on its way,
and a batch is still one write. The first release's commands keep their old rule when they are replayed.

## Readings of the rule

- **Free records under a lowered cap.** If counted records were simply free, a cap lowered from 5,000 to 5 would let
  yesterday's run repeat whole. So a run's own records are held to the cap as well.
- **What the solver forecasts against.** The room that is left would make every repeated run near its cap look
  hopeless, as all its records are free. It is given the most that the run could disclose.
- **Nights.** Exempting every earlier scheduled run would let an operator move the schedule each minute, and would
  exempt a night's questions from each other. Runs count as different nights from 12 hours apart. A night may start six
  hours late, so 20 hours would be too many.
- **A `top` beyond the caps.** No bank can tell alone, and the catalog doesn't know a bank's live records: its row counts
  include replaced ones, which would refuse some runs that fit. So each bank's first reply carries its size and its
  limit, and the coordinator adds them up before it makes another call.
- **Declining.** The verdict follows from the policy and the bank's copy of the history, so it needs no write. It travels
  with the reply to the page that announces the run. Only members' runs wait for all banks' verdicts, since no bank
  declines the others.
- **Foreign points.** Without a limit they are written in the background every five seconds. With one, each rise is
  written first. Reserving ahead would save those writes, but would block overlapping runs with points never used.

## Checks

The simulation's watch at the border now counts over all runs. With the limit made per run again, seed 18 of the first
200 failed. In 300 seeds, 97 runs were declined.

The history check's cap rounds came only after 60 faults, so the suite's two histories, of 4 and 24, had never
played one. Each history now ends with three runs under a low cap.

The first version of a bank's own count replaced the ledger's in every run without a list. The history check requires
that an ended run reads the same everywhere, so it now applies to running runs only.
