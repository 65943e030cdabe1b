# Dead gateways' batches kept their successor out

**Showed as** seed 919234: a score was refused as bad input, with "At most 16 batches of one bank's scores can be running at once".

**Cause** The trace has 16 running batches of one bank: 13 from four gateways that had died, and 3 from the live one. A successor ends a batch that it doesn't know only when it is asked for the records, and that comes after every bank has answered. So while some bank is slow or down, each dead gateway leaves up to four.

**Fix** A gateway that finds no room cancels its bank's batches for which it doesn't wait, and tries once more. If there is still none, the answer is 429. `AbandonedScoresTest` failed first.

**Not built** Cancelling at each takeover would end batches that a deposed gateway can still answer. Having the ledger end them would need the gateway's term in every start, and a new rule for replay.
