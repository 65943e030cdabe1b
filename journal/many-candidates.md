# A gateway with hundreds of thousands of candidates

## The problem

`uniform` at 28 million records had never been seen to end. After seven minutes on 32 cores it had disclosed
243,757 of the 1.4 million records that the caps allow, and the forecast saw no reason to give up. A profile put
most of the gateways' time in `Suspect.learn`. Each suspect measured every judged candidate in float64, alone, so
the whole list of candidates passed through the cache once for each suspect.

The forecast was right. The run needs 878,391 disclosures, 63% of the caps, and 8 million records reach a gateway.

## Measuring it

Small runs mislead. At a million records the candidates outnumber a bank's records two to one, and at 28 million they
are under half of them. A full run takes over two core-hours. So we ran one bank of two million records under the full
run's final cut-off, and made the other 13 banks' candidates from its own by rotating their features. It disclosed
62,882 records, and a fourteenth of the full run is 62,742.

## The steps

| One bank, on 3 cores of a shared machine, one run each | Core-seconds | Seconds | Settled by candidates |
|---|---|---|---|
| Float32 filter, many suspects to a tile | 504 | 205 | 261,178 |
| And deep probes before the candidates | 428 | 190 | 33,368 |
| And fewer scans of the waiting records (chosen) | 402 | 164 | 33,308 |
| And each survey starting at a sixteenth of the last one's width | 377 | 148 | 35,256 |

All four disclosed the same number of records. The first two ran side by side, and so did the last two. Across pairs the
times say little: an hour later the third took 502 core-seconds. The evidence for that step is the profile, in which the
gateway's one thread fell from 17% of the samples to 9%.

- **The filter** (`FilteredPoints`) keeps candidates in tiles of 256 that stay in the first-level cache while 256
  suspects pass. Only pairs that it can't rule out get their defining distance. A suspect stops once it is settled.
  Against the float64 loop it took 280,000 `timestamp` records from 878 to 487 core-seconds per million, and `uniform`
  from 411 to 342. We didn't run the float64 loop on the one bank.
- **The order.** Candidates seemed to be what settled most suspects, but only because they came first. Seven in eight of
  those records also fall to a deep probe at home, which costs less once there is a candidate for every 25 of the bank's
  records. Past that point a suspect takes in the candidates just before its exact search. In banks of 20,000 to 72,000
  records a deep probe is nearly a full scan, and there this order cost 1 to 5%. We accept that for one rule.
- **The scans.** A pass filtered up to 130,000 waiting records four times and sorted them, on one thread. That was a
  seventh of the CPU time and a larger part of the wall time.
- **Starting wide** gained 6%, which is near this machine's noise. It would also change the first passes of ordinary runs,
  where narrow ones keep the work small, so we left it out.

We considered indexing the candidates as a node indexes its records. After the change of order they take 13% of the
time, so it could gain a tenth at most. Half of the time is now the nodes' probes.

## The result

    ./aloof bench uniform --steps cold --seed 730114 --deadline 90m

| Real processes, at low priority on 32 busy cores | Seconds | Core-seconds per million | Rounds | Disclosed | Between sites |
|---|---|---|---|---|---|
| With the filter | 489 | 338 | 120 | 878,391 | 3.4 GB |
| With all three steps, and other changes of that hour | 442 | 282 | 120 | 878,391 | 3.4 GB |

Both committed the same list, and an independent program that scores the pooled files gave it too, bit for bit. The cut-off was final to four digits after eight rounds, and the rest of the run only shows that
nothing else belongs in the list.

The other hard workloads kept their outcomes at 28 million records. `one-hot` commits with 55,341 disclosed. `timestamp` ends
early after 15,779, in a median of 44 s against 64 s before, over three alternating runs that also span other changes.
