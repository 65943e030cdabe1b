# A bank that loses its data

## The problem

With all of one bank's folders emptied, a run committed a final list with that bank at 0 records. Its cap started anew,
and its revoked first token worked again. Nothing inside the bank can notice, since every copy agrees.

## Noticing

The first three were only reasoned.

| What the ledger holds | Fails when |
|---|---|
| A random identity for the bank | It is put back from older folders, which have the identity |
| That and the position | The older bank loads past that position before it links |
| A token that the bank writes to its own log before each report | A backup is taken between a load and its token, and then looks behind with nothing lost. It also costs a write for each load |
| The position and a digest of the load that made it | Chosen. The catalog has the receipts already, and the digest is the identity |

`BankLossTest` plays the second row's case with the coordinators down.

The ledger keeps the marks that a bank lacks beside its newest one. So the right folders end the wait without any
command, and loads made into the emptied bank are in turn missed if those folders replace it.

Positions jump by a million, not by one, because the lost history may have acknowledged loads that it never reported.

Each request in a run names the position and digest of the bank's pin. Voiding all old snapshots at `accept-loss` would
have been simpler, but a bank that went back by one load still has most of them. Scores are now saved only once the
snapshot is in the ledger, or a later leader could mix them with another pin. That case was reasoned, not seen.

## Machines that outlive their catalog

A bank is also emptied when only its three members lose their disks. A trial on real processes passed, but it loaded the
same file again. In the simulation 4 of 150 seeds with a loss failed: nodes that ran on still held views of the lost
catalog, whose revisions and tickets the new one used again. One receipt had wrong counts, and three banks never got
their copies back. The catalog now names its history, and a node that hears of another drops what it has derived. Then
200 of 200 passed.

That left a gap of up to one heartbeat. With later timings seed 125 loaded into the new catalog at once, and a node that
had not yet heard of it counted a row of the lost one as replaced. Checks, undos and questions about stored records now
name the history with the position, and a node whose view is of another asks the catalog first.

## Safeguards

Calling a bank behind whenever any of its log was lost would stop the consortium after each restore from a backup that is
one run old, and `accept-loss` would then be the consortium's operator reviving a bank's revoked tokens. Dropping to the
strictest policy would make `accept-loss` useless until an auditor came. So the ledger keeps the policy and the ids of
revoked tokens, and the bank takes them back only where they tighten. The price is that the coordinators learn the
limits and the number of revocations.

For lost disclosures the ledger has only counts. Their sum would charge ten reruns of one list ten times and block the
bank for a day, so each run's tally also carries the distinct records of its last 24 hours.

## What is left

A ledger that is itself put back from older folders refuses banks that are ahead of it, but only until its own revision
has passed theirs. `aloof restore` doesn't have that fault ([backups.md](backups.md)).

## A batch that no tally holds

Once runs had no rounds, a run often ended on one bank's limit while another's batch was under way. That run's tally lacks the batch. One simulated seed in 10,000 then lost the second bank's data:
it had sent 19 records, recovered a count of 11 from the ledger, and passed its cap of 19. Later runs had reported the 19, but were passed over because they had sent nothing themselves.
They now count too, if they are older than all that the log has of that day. Newer ones report the estimate itself, and would feed it back. So a backup from the same day can still miss such a batch.
