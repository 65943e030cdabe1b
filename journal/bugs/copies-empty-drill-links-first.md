# An empty drill can become the live copy of a bank that has never linked

**Open.**

**Found by** a model, by reading, and on real processes by the restores tester, a model.

**Showed as** a committed list with none of a new bank's records. The bank had loaded them with `--before-joining`, and started empty machines to try its backup. It was admitted while production's link was down for half a minute. Production was then `CLOSED`, and needed `--take-over`.

**Cause** The ledger takes the first copy that it meets as the live one, [unless that was restored](tools-drill-of-joining-bank-goes-live.md). A drill is empty until its restore, and then says all that a new bank would.
Lists lack the bank's records until its own machines dial. These are told to wait, and the mark of their last load then stops runs.

**Fix** None. Only the operator can tell the two apart, and would have to confirm the first link of every bank. `aloof banks --add` of 0.3.0 needs no such step.
Not tried: a hello could say that a restore is under way, which would leave only the time before one begins.

**Test** `FenceTest.anEmptyDrillDoesNotSpeakForABankThatHasYetToLink`, expected to fail.

**Cost** None.
