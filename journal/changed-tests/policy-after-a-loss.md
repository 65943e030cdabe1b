# The simulation expected a looser policy to outlast a loss

In seed 43000086 with `schemas`, an emptied bank's auditors set `any-schema` before it had linked. Its link brought back the ledger's stricter policy, so it declined a run under a schema that it had missed.
The manual says so: a lost policy [is made again as far as it is stricter, also over a looser change since the loss](../../docs/runs.md#a-bank-that-loses-data).

`Membership.causes` now also takes that refusal from a bank that has lost data, and may have been behind since its auditors first agreed. It still needs a schema that the bank has missed.
