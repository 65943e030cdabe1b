# A night begins with the last one's candidates

This replaces the hints in the coordinator's memory of [precedent.md](precedent.md).

## The problem

On 495 million `planted` records and 99 one-core machines, a night of 0.2.0 took 9.1 s, and a snapshot in which nothing had changed 6.8 s. Nearly all its
candidates were the last night's, yet each had to be climbed to, probed at home and offered before it could leave again. A restart or a new leader also lost the
salts, and with them every node's notes of its searches.

## What was built

With the certificate, each bank gets a hint for each of its candidates, and keeps them on three nodes. The next like run starts by sending those records, while the
shards climb. Notes are stored with the index, so they outlast a restart too.

| On those machines | 0.2.0 | With hints |
|---|---|---|
| A night | 9.1 s | 5.8 s, with 49 new records of 5,113 |
| An unchanged snapshot | 6.8 s | 3.9 to 4.7 s |

## Where hints live

| Option | Verdict |
|---|---|
| In the ledger | No. It would hold the tokens of unlisted records for good, and 160,000 hints a night on `niches` |
| In the bank's Raft state | No. It is replicated, backed up and versioned for ever, and losing hints only costs time |
| In a file beside the indexes | Chosen. It has their checksums and may be deleted with them |

A hinted record leaves without credit, so it must be no news. The bank checks its fingerprint against the disclosure log: a reloaded value or a new member makes it new,
and it then goes the usual way. Hints may take only half of a run's room, since a few turn out needless and a tight cap must still suffice.

## What we got wrong

- **We expected an unchanged snapshot to be waiting.** Once the rounds were gone it was computing: 1.4 to 2.3 s a node, of which the climb had 30%, probes at home
  23% and notes 13%. Probes at home are now remembered too.
- **Regions searched while the hinted groups were being judged.** On `niches` the large bank probed 257,000 records that the verdicts then settled, against 44,000 in a cold
  run. Regions now wait for those verdicts.

## Leases

Sending the same nominees again makes a night's *new* disclosure follow the changes, but not its time or its traffic: every nominee is measured by every node, and every
member of a group is gathered again. Leases, by which each bank would vouch for a group's witnesses until a deletion touches them, avoid both. [They were built later](leases.md),
and compared with these figures.

On 720 million records and 144 machines, a `niches` night takes 171 s against 398 cold, with 5,711 new records of 189,503. Judging the hinted groups takes 75 s, and gathering the members most of the rest.
A `gauss` night takes 101 s against 200, with 596 new of 28,526. Its cut-off is known after 20 s, and the large bank then probes the same 120,000 near misses as the night before.
