# Files that were never lost

## The problem

After each restart of [the full target](the-full-target.md), most nodes of the bank of 221 logged "No running machine has a sound copy" for about four minutes, while all machines were up.
A night in that time loaded in 29.5 s and opened in 38. **Nothing was lost. A refusal was taken for a missing copy, and the search that followed cost the cube of the bank.**

The trial's logs were gone, so this is from reading, from the simulation and from a bank of 14 processes. That the 221 took the same path is inferred.

## The cause

1. A day's rows lie in bundles until they are spread, and a node keeps its slices of them only on its heap. After a restart it fetches them again, from about 880 bundles in that bank.
2. After a restart of all, every machine refuses calls for files until the bank has its link, since it may lack a revocation. Each refusal takes 2 s. The catalog answers meanwhile, so the chores begin.
3. The fetch went down each bundle's own order of all machines, and never back to the holders. That is up to 221 rounds of 218 calls for each node, and 10 million for the bank, to machines that don't have the bundle.
4. A node's fetches take turns, so a load's check and a run's opening waited for the end of that search. Only then came the message, and the next try found everything.

With 14 bundles unspread and the coordinators started 16 s after the nodes, all 14 nodes logged the message within 2 s after the link. With the changes below none did.

## Our wrong guess

We first blamed the members, which answer while they replay their logs. A state from before the last spreading lists bundles that are long deleted, and starts the same search.
The simulation showed that at once, but four restarts of real processes never did: a small log is replayed too quickly. We closed that path too, and it gave the size of the search:

| Machines, and as many loads | 8 | 24 | 48 | 96 |
|---|---|---|---|---|
| Calls for files after one restart, before | 1,440 | 32,040 | 199,351 | 1,098,930 |

Now there are none, which a test holds at 12 machines.

## Each change

| Change | By itself |
|---|---|
| What the three holders didn't send is asked of every machine once | At most four calls to a machine for each try, where it was one in each of 221 rounds. That last round asks the holders again |
| A node first asks itself for no slices | While the bank refuses, it calls nobody else. It logs the true reason |
| A reply has up to 8 MiB of slices, where a call named up to 8 MiB of bundles | One call to each keeper in place of about four (counted) |
| A node's first view is from a member that has caught up | The table above. Only the indexer had that rule. A node is now ready only once its catalog has a leader |
| Before the rest of the bank is asked, the catalog must still list the file | An outdated view costs only calls to the holders |
| A holder that gave no answer is not said to lack the file | Only the message changes |

None of this can hide a loss. A read still needs every listed file, a copy on any machine is still found, and `aloof status` and the runs go by the nodes' reports, which are unchanged.
`RestartTest` deletes every copy, sees the loss named, and then puts the files on one machine.

## Left

- The repair still asks one machine after another for a missing piece, also while they refuse. That is one call at a time, and blocks no other work.
- Slices could be kept on disk. A restart would then fetch nothing, but every night would write its rows once more.
