# Where the disclosure cap is enforced

## The problem

A bank's cap must hold through retries and restarts, and its log must name every record that left.
For a few seconds after a failover two members of a bank can both believe that they are its gateway.

## Options

**Count in the gateway's memory and log afterwards** (reasoned about, not built). It costs no write
on the run's path, but a crash between sending and logging hides a disclosure, and two gateways could
each spend the whole cap.

**Decide in the state machine** (built). The gateway submits the ids that it wants to send. The bank's
Raft log admits the longest prefix that keeps the run's distinct records within the cap, and only
those leave. Two gateways are serialized by the log, a repeated command finds its ids already there,
and a cap that is lowered during a run applies to the next batch. A batch whose ids are all logged
already skips the write.

The price is one Raft write in each bank and round. On 3 banks of 3 nodes on a loaded machine, the
whole disclosure step of a two-round run took 42 to 97 ms. The log can also name a record that a
broken link never delivered, which is the safe error.

## Keeping text in

An exception's message can quote a value, so a bank's faults cross as one of three codes and the text
stays in its log. The first version still let one piece of free text out: the idempotency key of a
run, which the ledger copies to every bank. Reading a gateway's traffic record showed it, and clients
now send a hash of the key.

The same review of the wire is a test. It walks every message that the link's two envelopes can hold
and compares the fields with the tables in docs/privacy.md, so a new field fails the build until the
page describes it.
