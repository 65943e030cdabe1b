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

The decision has since moved back to the gateway, with the log checking its version: see bank-policy.md.

## Keeping text in

An exception's message can quote a value, so a bank's faults cross as one of three codes and the text
stays in its log. The first version still let one piece of free text out: the idempotency key of a
run, which the ledger copies to every bank. Reading a gateway's traffic record showed it, and clients
now send a hash of the key.

The same review of the wire is a test. It walks every message that the link's two envelopes can hold
and compares the fields with the tables in docs/privacy.md, so a new field fails the build until the
page describes it.

## A replaced gateway and a replaced coordinator

Once the simulation's analysts repeated their questions, seed 3647 let 101 records out where one batch is 100. A coordinator and a
gateway had both been paused, with a request to disclose between them, and both had been replaced. They woke together, still
linked. Any member may submit to the bank's log, so the old gateway logged its batch and sent it, while its successor was sending another.

We considered refusing, in the log itself, a batch from an earlier term. But members of two versions would then apply one entry differently.
A submission returns only once the member has applied it, and by then the member knows that it no longer leads. So a gateway now checks
that before it answers. The batch stays logged and unsent, and the successor offers it again.
