# Stopping at an entry, and feature levels

## The problem

A state machine that threw was logged and passed over, on the theory that every member fails alike. That is false
when members run different releases: the older one refused a command that it didn't know and went on with another
state. This was known from reading the code.

## What was chosen

Any exception but a refusal now ends the process. That turns two things into hazards, and each needed an answer.

**Old logs.** Release 0.1.0 may have passed over an entry on every member. Stopping there would end the group at every
start, with no remedy. New entries carry the sender's level, and one without it is still passed over. No log with such
an entry was seen; the case is only reasoned, and tested with a machine that throws.

**Input that throws.** One request could stop all three coordinators for good. 50,000 random commands of the kinds that
clients can cause went into the ledger, and 100,000 into the catalog. The ledger took or refused all. The catalog threw
on a compaction of a partition that doesn't exist, which had to be refused, and on a machine with an unknown state in
`present`, which no caller may send.

The level is a state machine of its own, so release 0.1.0 meets an unknown machine at the entry that raises it, and
that is the one thing that it never passed over.

| Option, all only reasoned | Why not |
|---|---|
| The operator raises the level | One more step at fifteen sites, and easily forgotten |
| The leader asks all members when it wants to raise it | A member that fails just after the upgrade would hold back every new command |
| Each member remembers what the others said when it joined | Chosen. A member must hear from all before it votes anyway. If one was downgraded since, it stops |
