# The price of a call: plain frames in place of gRPC

## The problem

Half of a node's CPU in a night was outside its searches, and the coordinator's one core relayed about 50 MB/s. The next solver makes some
thousands of calls a night on each node, and moves 700 MB through the coordinator.

`WireBenchmark` puts both ends in one JVM, on one core and under a node's flags. For the limit, a C program on the same core took
17 µs for a round trip over loopback and 0.48 ms for a megabyte, and `openssl speed` 0.32 ms for a megabyte of AES-GCM at each end.

| CPU of both ends; three alternating runs on a busy host | gRPC | Frames | The limit |
|---|---|---|---|
| A small call among the first 2,000, µs | 1,470; 1,265; 1,830 | 330; 440; 380 | 17 |
| Among the next 10,000 | 431; 462; 502 | 99; 123; 130 | 17 |
| With 221 at once | 127; 122; 141 | 16; 24; 25 | |
| A small message on a link | 128; 88; 142 | 80; 43; 74 | 8 |
| A MB in calls of 0.1 MB, ms | 4.7; 5.9; 6.9 | 1.6; 2.2; 2.4 | 1.1 |
| In calls of 1 MB | 4.1; 3.8; 4.1 | 1.5; 2.0; 1.8 | 1.1 |
| In calls of 4 MB | 3.4; 3.3; 3.1 | 1.1; 1.2; 1.6 | 1.1 |
| A MB on 50 links, in messages of 0.1 MB | 2.7; 2.3; 2.8 | 1.6; 1.5; 1.7 | 1.1 |
| Of 1 MB | 2.6; 2.2; 2.4 | 1.7; 1.6; 2.1 | 1.1 |
| Of 4 MB | 2.9; 2.8; 3.2 | 3.0; 2.9; 1.1 | 1.1 |
| A new peer's first call, ms | 10.6; 11.9; 14.9 | 7.7; 7.8; 10.1 | |
| The first call of all, with both ends' start, s | 1.09; 0.91; 1.01 | 0.76; 0.95; 0.75 | |
| A second with 221 idle connections, ms | 73; 73; 63 | 3; 3; 3 | 0 |
| With a call waiting on each | 115; 93; 130 | 18; 20; 23 | |
| The benchmark's peak memory, MB | 745; 677; 646 | 960; 1,036; 1,005 | |

## What we chose

A frame has 13 bytes of header, over the same Netty and BoringSSL that gRPC used. We needed none of HTTP/2: both ends are of one release,
and the version, the copy and the caller are the same for a whole connection. We did not try to tune gRPC further. It already ran with a
direct executor and fixed windows, and [what an overloaded member needs](overload.md) is out of its reach. The price is about 1,550 more lines
of our own, and that a peer of an earlier release can't be told its version.

- A large field of bytes is copied once, 128 KiB at a time, when the socket can take it. So a batch for 50 banks is in memory once. gRPC encodes each at once, off the heap.
- Threads are summoned one at a time while tasks wait. The burst of 221 calls left the process with 13 to 15 threads, against 41 to 47.
- All connections of a loop share one timer, and a waiting end sends one sign of life a second, which nobody acknowledges.

## Each option by itself

Runs of one build differ by a third on this host, so small gains can't be seen.

| Option | Result | |
|---|---|---|
| Links parse in place | 1 MB: 1.8 ms against 3.5, and 4 MB: 3.9 against 4.6. Peak memory 0.9 GB against 1.6. On a heap whose pages were touched before, 1.7 against 1.8, and 1.3 against 1.5 | Kept |
| Calls parse in place | Not run again. A kept digest [once kept a whole piece](wire-and-trust.md), and a kept field would keep other banks' opened values | No |
| TLS takes a batch whole, not in 16 KiB | 0.1 MB: 1.3 and 1.6 ms against 2.2 and 2.0. 1 MB: 1.4 and 1.5 against 1.7 and 2.1. 4 MB: 3.6 and 3.3 against 2.6 and 2.4, where page faults decide | Kept |
| Netty's pooled buffers, not its adaptive ones | A small call: 136 µs against 169. One run | Kept |
| Batches of 256 KiB | 1.8, 2.2 and 1.5 ms against 1.7, 2.4 and 1.3 | No |
| Replies complete on the socket's thread, which saves a hand-off | 120 and 157 µs against 137 and 160. Whatever follows a reply could block all sockets | No |
| Netty and `rpc` are optimized twenty times sooner | Calls 12,000 to 32,000: 67 µs against 149. The first 12,000: 206 against 193 | No |
| Only the first compiler | 88 µs against 154 at first, and 72 against 53 in the end. It can't be chosen for a package without a file of directives | No |

We had guessed that the seven threads of a call were its price. It still crosses as many. The price was the amount of code, which in a
night of a few thousand calls runs in the JVM's profiling tier. Once all is optimized, after 130,000 calls, a call takes 53 µs.

What stands between 1.1 and 3 ms for a megabyte is the first touch of heap pages: 16% of the profile was the kernel's zeroing, under the
collector. Fifty messages of 4 MB that arrive together outlive the young generation. That also explains the higher peak, since all 50
receivers share one heap here, where a gateway has one link. A coordinator that hears from all banks at once would see the same.

Of a new peer's 8 ms, about 2 are the JDK's check of its certificate. All of it is paid once for each peer, before the night.

## A link of 40 ms

A tunnel in a network namespace held each packet for 20 ms each way. A message left after a pause of 1.5 s, or 5 s for the last, and was acknowledged.

| Milliseconds, after a first message of that size | 1 MB | 4 MB | 16 MB |
|---|---|---|---|
| Reno, with Linux's default | 298; 259; 295 | 272; 263; 399 | 376; 380; 547 |
| Reno, with `tcp_slow_start_after_idle = 0` | 90; 48; 48 | 61; 64; 76 | 303; 267; 253 |
| BBR, with the default | 72; 69; 66 | 73; 80; 73 | 293; 302; 304 |

So the suspicion was right: seven round trips for a megabyte. Reno stood in for CUBIC, which restarts by the same rule. The very first
megabyte took 290 to 640 ms in all three. A process can't turn the restart off for its own sockets. From the kernel's rules, signs of life
would not help, since an unused window decays as fast, and BBR may be chosen for a socket only where root has allowed it. So `deploy/` has the
setting, and `doctor` looks for it. Frames have no window of their own: at 16 MB the limit is the kernel's send buffer of 4 MiB, 100 MB/s for each link.

## A temporary folder that is mounted `noexec`

Netty unpacked BoringSSL there, failed, and took the JDK's TLS at four times the CPU. The build now unpacks it, and Zstandard, into
`lib/native`, and the launcher names that folder. Under such a mount, both now load from there.
