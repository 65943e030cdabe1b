# Cheap reruns

## The problem

[On 500 machines](the-full-target.md#what-else-failed) a cold run of a day's lists took 253 s alone, and didn't end in 330 s beside the full list. It is a rerun, and a rerun lets out a new record only if nothing else settles it.

Counts are single runs of `SolverProfile` in one JVM, on cores too busy for times. **Nothing here has been timed on machines.** Digests were the same before and after.

    SolverProfile payments 50 27,13,9,7,5,4,4,3,3,3,2,2,2,2,2,2,2,2,1 1500000 day nextday coldrerun warm night coldrerun
      with -DperBank=100 -Ddays=21 -Douter=0.025 -Dcap=1000000

That showed the trial's fault. After its own waves, the day's rerun had 70 open records in 21 banks that its first run had kept at home, most within a tenth of their cut-off. For those it scored all 55,980 candidates and showed them to every bank.
Which candidates are shown, and how tight their verdicts are, depends on the order of replies, so some such records are nearly always left.

## The recall

An open record can't leave to ask for its neighbors, so no other bank knows which candidates it needs. But it mostly needs few, and any will do.

1. The first run's other candidates leave, by the usual rungs. The rerun's waves then go on until nothing moves.
2. Ever more candidates are shown, four times as many a wave, and only to the banks that still have open records. The last wave shows all.
3. A bank names the shown candidates that could settle a kept record if they scored 0. Only those are scored, and shown again.

| The day's cold rerun | Scored | Copies, millions | MB |
|---|---|---|---|
| Its first run | 10,200 | 3.4 | 442 |
| Before | 55,980 | 9.3 | 1,174 |
| Showing from the recall's first wave on | 9,640 | 4.7 | 616 |
| That wave only sends | 9,700 | 3.4 | 458 |
| It begins once the waves trickle. From here on with other changes to the waves, and a first run of 459 MB | Not counted | 4.7 | 619 |
| **Kept:** the waves go on before any are shown | 14,165 | 4.0 | 531 |

No new record left in any. Both rises had one cause, by our reading: banks that had records yet to judge or climb counted as open, and were shown everything.
The last row had scored 11,394 before its recall, against 8,500 in the rows above. We didn't find out why.

Not built:

- **Showing only candidates with company.** It can't settle a record that a proof had settled, so it would break the promise or need the old way behind it.
- **Sending all of the first run's records at once.** It would spare a day three waves, but a bank of 221 would fetch tens of thousands by id from its disks.

## The wait for a turn

The day's list had waited 143 s for the full one. A list that could not move waited for those before it whenever a bank kept a record back, also if that was the rerun's own choice. It now waits only if a bank lacks room.
So it still waits where a bank has used half of its cap and needs a new record.

## A cold full list

Its first run had proofs, and sent only the list and a few more. Most of the highest bounds are therefore of records that may not leave yet, and its first seven waves sent 312 records in all. A recall now begins once a wave adds under a sixteenth.
That took it from 22 waves, 17 with records, to 11 with records. It sends 3,077, where a cold run with no precedent sends 9,028.

That may explain the trial's 85 s. Of its 228 s, 129 were probably the wait for the largest bank after a restart. Its 264 s were under the low cut-off, which had cost 147 s and 122,528 records with indexes and proofs. **That work is still there.**

## A day's audit

Each wave of an audit reads every node's disk, and held at most `top` plus one `per-bank` records. Fifty own lists of 100 so took five waves or more, where a full list's audit takes one or two.
A wave now has room for all lists, and a bank sends its own list's entries in the first. We found this by reading, and only a small test counts the waves.

## The second night of `one-hot`

We had blamed records that foreign candidates had settled as their neighbors. A list of each candidate's fate on the night before showed 196 such among 19,246. But 15,918 had been settled by one verdict, presumably that of an equal record in another bank.
No bank may keep that, so they cite the candidates around them instead. They did so once those had doubled, and a record that was settled early had far too few.

A record now cites at the run's end, or once the gateway's window is half full. On seed 7331 that night sends 10,287, against 19,246 to 20,582 before and 0.6.0's 16,525.
This is [the small case](fewer-waves.md) on the new seed 90412, before and after:

| Workload | The first run | Next night | The one after |
|---|---|---|---|
| `one-hot` | 42,864; 42,861 | **19,800; 10,966** | **8,241; 4,767** |
| `payments` | 5,023; 5,025 | 1,243; 1,243 | 1,208; 1,207 |
| `groups` | 2,876; 2,849 | 1,144; 1,139 | 1,079; 1,077 |
| `visitors` | 2,625; 2,624 | 1,044; 1,046 | 1,026; 1,026 |
| `niches` | 3,348; 3,343 | 1,232; 1,223 | 1,152; 1,147 |
| `gauss` | 20,078; 20,078 | 2,189; 2,189 | 1,572; 1,572 |
| `duplicates` | 1,189; 1,189 | 1,074; 1,074 | 1,059; 1,059 |
| `cube` | 15,098; 15,098 | 3,128; 3,128 | 2,198; 2,198 |
| `copies` | 5,065; 5,074 | 5,685; 5,718 | 5,644; 5,655 |
| `plans` | 1,773; 1,773 | 2,126; 2,126 | 2,353; 2,353 |

The heap was 4 GB, whose window holds all of these candidates. A gateway with a small heap cites earlier, and gains less.
A fifth of that night's records had an equal one in the same wave, mostly in another bank. We left that.
