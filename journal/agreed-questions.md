# Agreed questions, turns and the allowance

## The problem

The cap limited how much left, and nothing limited what for. Under default policies the operator's
`run --since DAY --top 100000` disclosed all 99,397 records of a day with their ids. A failed `run --top 10000` spent a
bank's cap, and the night after it was incomplete.

## What "new" is made of

The allowance counts new records, so that repeating or auditing a list stays free. That needs a memory of every version
of a record that ever left, and of who got it.

| Option | Why not, or why |
|---|---|
| Ask the Lucene index of ids | It opens the index for each call and may be rebuilding. A night asks for up to 100,000 ids |
| A fingerprint beside every id in the log | 8 bytes on top of 10 for each entry, though nearly all entries repeat last night's |
| A fingerprint only where the record was new | Chosen. A repeat adds nothing to who has had it, so it needs none |

The members hold a hash table of those versions, about 60 bytes each, and read it from the log while no run is running.
The fingerprint is of the point as it travels, so an added feature or another scale needs no rule of its own. Entries of
0.2.0 have none, and their records count as new once more.

## Readings of the rule

- **Two pots.** If the allowance were carved out of the cap, a cap of 300 with an allowance of 300 would leave the night nothing.
  So a run with a turn counts only runs that had one. The others count everything, so a cap of 0 still stops all.
- **When a turn begins.** With its first record, on the bank's clock, since the request's time is the coordinator's word. Counting
  from its last record would let an afternoon's retry take the coming night's turn.
- **Where turns are kept.** Each batch names its agreed question and window, and is logged only at the version that it was
  cleared against. Two runs, or two gateways, therefore can't both take a turn, and it costs no write.
- **A turn of its own for the schedule** would protect the night from an operator's run in the evening. But the operator sets the
  schedule, so it would double what he can draw. The night then needs only the records that are new since the evening.
- **A list beyond the allowances.** Adding the records that have left before to the allowance is the true bound, but after a year it
  would let any `top` start and spend the allowance for nothing. Using the allowance alone would refuse the audit of an agreed
  list of 5,000, which needs no new record. So they are added only if the question's list is an agreed one.
- **A bank that lost its log** gets the used allowance back from the ledger's tallies, but not the turns. All its records are new
  again then, so the first run after a restore needs the cap, which still counts what was lost.
- **The default cap as a number** is counted by the nodes when someone asks. The last list's count would show 5,000 to a large bank
  that has had no list yet, which errs to the wrong side.
- **Whether an id left** could be read off the committed list, but ids also leave for ties and in runs that then fail. A report
  that says "no" must be right, so they are logged first. That is one more write at the end of a run.

The simulation's watch at the border allows a bank past its cap only in one full list and one window of the default shape.
