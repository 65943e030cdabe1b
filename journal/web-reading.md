# Serving the list from every member, at a bounded age

## The problem

200 analysts, most of them at one bank, must get the list within 100 ms at the 99th percentile while a run
uses the same machines, and must still get it with all coordinators down. So a bank answers from its own
copy. But a member that is cut off, or back with an old disk, would then honor revoked tokens and call an
old list the latest.

## Options

| Option | Verdict |
|---|---|
| Ask the Raft leader before every read | Reasoned about, not built. One round trip for each request, and no reading during an election |
| Read local state and never ask | Not built. Revocation would have no bound |
| Confirm on a timer | Not built. 42 members would work all day for nobody |
| Confirm on demand, one shared catch-up at a time | Built, as `Freshness` |

A request uses state confirmed in the last 250 ms. Past half that age it starts a catch-up without waiting.
If the bank has no leader, state is used for 30 s, which covers an election, and then the member answers 503.
An unknown token always waits for a catch-up, so a new one works on every member at once. The disclosure
log does too, because "it never left" must be true.

A committed list is encoded and gzipped once. Own-bank scores make every node search, so they are fetched
once for each list, in the background, when somebody first looks. Fetching them at each commit was rejected
without building it: all three members of every bank would search, also for lists that nobody opens.

## What was measured

`mvn test -Dtest=ReadersBenchmark -Drecords=4000000 -Dseconds=12`: 4 banks of 3 nodes, 200 readers with a
connection each, 170 on one member, pausing 0.5 s on average. One run, on 32 cores shared with other builds
and clusters. The load average was between 60 and 175, so the tails say little about the server.

| Phase | Requests a second | Median | 99th percentile |
|---|---|---|---|
| First requests, with TLS handshakes | 409 | 1.8 ms | 40 ms |
| Idle | 405 | 1.2 ms | 3.6 ms |
| During cold runs | 402 | 3.2 ms | 125 ms |
| During cold runs, the page's 50 rows (first use of that path) | 392 | 5.1 ms | 569 ms |
| During cold runs, with no pause | 8,136 | 10 ms | 231 ms |
| Coordinators down | 404 | 1.3 ms | 8.0 ms |

That missed the target during runs, and was not profiled. Reading the code showed one way in which the
design adds to a tail: once a catch-up takes over 125 ms, every reader waits for it. A busy member now accepts
state up to a second old, and only a request after a pause waits. A test on simulated time shows that readers
no longer wait for catch-ups of 400 ms. The table predates that change; [the figures of 0.1.0](figures-of-0.1.0.md) are later.

## Reading your own writes

Starting a run returns when the ledger has it, which can be before the bank's copy does, so the page's
next request could get 404 for the run it had just started. This was found by reading the tests for races,
not seen. The API now waits up to 3 s for its copy, and a member that lacks a run catches up before saying so.

## The slow requests during a run are collector pauses

On quiet machines the list's 99th percentile during back-to-back cold runs was 131, 135 and 148 ms, against a target
of 100. We blamed the shared cores. The collector's log says otherwise: about 300 pauses over 50 ms, the longest 349 ms,
as the serial collector copies a new index. With `-XX:+UseG1GC -XX:MaxGCPauseMillis=25 -XX:+ExplicitGCInvokesConcurrent`
in place of `-XX:+UseSerialGC -Xmn64m`, one trial gave 52 ms (94 ms for the page's rows), and the runs took about 1.3 s
instead of 1.6. G1 is now [the default on several cores](jvm-settings.md#two-collectors).

## The work in a request

The target is a 99th percentile of 50 ms during a run. All trials here shared 32 cores with other clusters, at a load
average between 30 and 220, and each was run once. One trial's tails can't be compared with another's. So the benchmark now
asks for the list, the page's rows and the icon in the same seconds: the icon needs no state, and shows what the machine,
the collector and TLS cost. 4 million records unless noted, and two phases of 15 s with a cold run every 2 s or so.

| Change | What it gained |
|---|---|
| A page of rows is encoded and compressed once, under a key of all that it depends on, and the latest run is found once for each revision of the history | Without pauses, 4,600 became 7,400 requests a second on the same CPU time. The rows' median now equals the list's |
| Usual compiler thresholds for the server, TLS and `aloof.web` | Not kept. Medians fell by 0.2 to 1.7 ms in one trial, and the tails were the icon's |
| State is renewed every 200 ms for 5 s after a request | See below. Measured only together with the next |
| A comparison is rebuilt when its baseline changes, not at each revision | The same |

The first guess for the rest of the tail was the access log's files. Timing each step said otherwise. Of about 8,000
requests, these took over 10 ms: checking the token 199, the comparison 124, building a page 108, the log's file 62, building the
list 35. Our reading of the first: a gateway with ten readers often sees 250 ms without a request, and the next one then waited
for the leader. A real page, which polls every two seconds, would always have. Renewing costs five reads a second on a gateway that
somebody is looking at, and nothing otherwise.

| 99th percentiles during runs, in ms | List | Rows | Icon |
|---|---|---|---|
| After the first change | 77, 55 | 77, 60 | 47, 44 |
| After all, while the load average rose to 223 | 75, 63 | 89, 64 | 76, 45 |
| After all, and with the index in mapped files | 31, 23 | 34, 28 | 26, 19 |
| The same with 12 million records | 52, 57 | 60, 52 | 44, 49 |

The API now adds 3 to 16 ms to the icon's tail in the last two rows. The rest is not in the request: in the first row's trial,
the processes paused over 25 ms 462 times for collection, at most 208 ms. A quiet machine has not been tried.

## On five cores

With `-Dbanks=2 -Drecords=4000000`, six nodes, three coordinators and the 200 readers shared five cores, once. The target of 50 ms was missed.

| 99th percentiles, in ms | List | Rows | Icon |
|---|---|---|---|
| Idle | 5.6 | 4.2 | 4.8 |
| During cold runs, two phases | 103, 111 | 102, 123 | 92, 93 |

The icon's tail is nearly the list's, so the wait is outside the API. Each of the six nodes computes on five threads, which makes the queue
for a core the likely cause. We did not separate it from the collector's pauses.
