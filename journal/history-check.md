# The history check: verify the claimed order, don't search for one

## The problem

The simulation runs the protocol classes, but with its own Raft, network and disks. Something had to
test the promises on real processes, from outside, and without trusting the product's arithmetic.
The hard part is that a client never sees a snapshot's contents. It sees a list, which depends on
every record of every bank, while several loads of the same ids were in flight and some of their
clients died.

## How to know what a snapshot holds

| Option | Verdict |
|---|---|
| Search all orders of the concurrent writes, as a linearizability checker does (reasoned about, not built) | Each guess costs an all-pairs computation. Six loaders with two writes each around one cut make about 700 guesses, and a cut that waits for a bank spans dozens of writes |
| Give each loader its own ids and a marker record that tells how far it got (reasoned about, not built) | No two writes would ever collide, a deletion can't carry a marker, and short lists don't show markers |
| **Take the positions in receipts and snapshots as a witness, and verify it** (built) | One replay and one brute force a snapshot. The positions must agree with the clients' clock, and the replay must give every list. A wrong witness can only fail a good product, never pass a bad one |

A write whose client died is looked up by its key at the end. If the bank has a receipt, the write
must show from that position on; if not, it must never show. In the first 210-fault run, 23 such
writes had taken effect and 204 had not.

An expiry has no key to look up. The clients therefore never load rows older than an expiry they
have begun, which makes expiries commute with writes. What is left open is one rising number a bank,
and the run's own record count picks it.

Leaks are looked for twice. A list of allowed fields catches new fields. It can't catch a value put
into a field meant for bounds, so the raw bytes of messages and of other sites' disks are also
searched for the loaded values. One float32 has too few digits for that, so float32 rows are
recognized by pairs of neighboring values.

## What it found

All runs were on a 32-core machine that other work kept at a load of 20 to 190.

| Run | Faults | Writes applied | Runs committed / incomplete | List entries compared | Minutes | Result |
|---|---|---|---|---|---|---|
| 3 banks of 4, 8 features, seed 2 | 30 of 210 | 1,035 | 367 / 3 | 166,968 | 6 | Failed: a bank "did not recover" |
| The same, after the change below | 210 | 1,955 | 258 / 17 | 140,911 | 12 | Passed |
| 2 banks of 5, text ids, 8,000 ids, seed 3, with three more kinds of fault | 210 | 1,375 | 405 / 22 | 298,354 | 13 | Passed |
| 3 banks of 4, 40 features, seed 4 | 210 | 1,888 | 259 / 25 | 90,852 | 12 | Passed |

**The one failure was most likely the check's own.** A bit had been flipped in a piece. The node
logged the damage two seconds later, and again after a restart 35 s later, with repair running
every second. The file was gone once the clients had aborted their abandoned loads at the end. That
fits a piece of a load that was never committed: a bank keeps those for a day and owes them no
repair. The check had not recorded why it thought the bank unrecovered, so this is an inference.
It now records the reason, and its clients abort abandoned loads after 10 s. The rule itself, that
a damaged piece is gone within 3 minutes, is unchanged, and has held since.

Aborting hid a real gap, though: repair looked only at listed pieces, so a live load could go on to
commit with a copy that its node already knew to be damaged. A simulated test with a load left open
showed the damage staying. Nodes now fetch such a piece too. The aborts remain, since a loader that
dies can leave a piece on one machine only, and nothing can repair that.

**The reported bytes end at the commit.** In a run of 112,602 reported bytes, each bank's sent bytes
were 49 short of the relays' count and its received bytes 2,800 short, which is about the size of
the committed list on its way to the bank. The ledger's replication was 10,467 reported and 18,437
carried. A run's report is part of its commit, so it can't count the commit. At `top` 100 the check
lets a report fall short by 2 kB sent and 6 kB received for a bank, and by 16 kB for the ledger.

## Would it notice?

Four faults were planted in scratch copies of the product, and checked on two banks.

| Planted | Faults run | Found as |
|---|---|---|
| One bank's distances merged twice | 2 | 9 wrong lists, and 6 reports of failed runs |
| Small batches leave without being logged | 2 | 10 violations, such as "reports 22 disclosed records, and 26 left" |
| A node answers with the pieces it has, and fetches none | 18 | 9 violations, such as a bank counted at 445 records of 446 |
| A restarted Raft member votes without comparing logs | 18 | **Not found** |
| The same | 90 | Two acknowledged writes at one position: the first was lost |

The last one needs three things at once: a lagging member, a second that forgets and a third that is
away. Two independent random faults can't arrange that, so it is a fault kind of its own. Even so,
it showed in only one of six such faults. A short check is a smoke test, and only the long one is
evidence about elections. `LineFaultsTest` sets up the same case with a known answer.

A missing fsync can't be seen on one machine, where a killed process leaves its page cache behind,
and a missing rounding margin is unlikely to show on random values. Neither was planted here.

## On real machines

The check also ran from outside against 18 one-core machines (three banks of five, and three coordinators) for 13
minutes, with eight power losses (four of them on several machines at once), three one-way partitions, and two
machines destroyed and later replaced by empty ones. It passed: 1,483 loads, 499 committed runs and 213,640 list
entries compared. The cross-site traffic was not recorded in that run, so promise 5 was checked only locally.

After the last fixes (bf2b169) the local check was repeated with seed 5: 210 faults, 352 committed runs and 150,995 list
entries, and it passed.

## A rule that was stricter than the product

The check required a bank's disclosure log to hold exactly as many records as a committed run reports. In a
trial with 90 faults one log held 262 against 258. The traffic record showed why: the bank's gateway had been
paused for 8 s just after it was asked for 114 candidates. Another gateway finished the run, and the first
never answered, so it must have logged its batch on waking. Four of those records were new to the log, and
none of the four left. `docs/privacy.md` allows for this, so the rule was wrong.

We reasoned about two other ways out, and built neither. The log could refuse a batch for a run that has
ended, but members of different versions would then apply one entry differently, and a batch could still slip
in before the bank hears of the end. The check could excuse every run that met a fault, which is most of
them. Instead, a log may pass the report by no more than the candidates that the bank was asked for in
requests that it never answered.
