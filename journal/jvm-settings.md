# The JVM's settings: memory and start-up

All figures are single runs on a shared 32-core machine with a load average of 25 to 80. They rank
the options, and are too high as absolute CPU times.

## Memory

A node with 5 million records must stay under 2 GiB. Its mapped pieces take 870 MB of that, and its
live heap about 300 MB. One node, told that it had one core and 4 GiB, loaded `cards` and made
three cold runs:

| Collector | Peak resident, MB | Node's CPU, s | Longest pause, ms |
|---|---|---|---|
| Serial, young generation of 64 MB | 2,896, rising 340 a run | 52.9 | 159 |
| G1 with 2 MB regions | 2,209 | 52.0 | 84 |
| G1, tuned to keep the heap small | 2,229 | 57.6 | 176 |
| Serial with `HeapTrimmer` | 1,723, level | 49.0 | 207 |

The wrong guess was that the serial collector collects its old generation before growing it. On JDK
25 it grew to 1.9 GB without one such collection. The parallel collector did the same. On a 4 GiB
machine the dead indexes would evict the pieces from the page cache, and in a local cluster each
node would head for 32 GB.

`HeapTrimmer` asks for a full collection when the heap is 320 MB, or half, above its last live size.
The index is primitive arrays, so these took 50 to 190 ms. With an index of 3 GB they will take
seconds, which was not measured, and a pause of 5 s makes peers take the node for down.

## Start-up

The demo took 72 s on two cores. Nine processes had used 84 CPU-seconds by the time they were ready,
31 of them in the optimizing compiler.

| Nine processes | Until ready, CPU s | After a load and a run, CPU s | The run, s |
|---|---|---|---|
| Default tiers | 84 | 142 | 8.9 |
| No optimizing compiler | 49 | 225 | 41.6 |
| Its thresholds 20 times higher, except in the kernel | 72 | 115 | 8.9 |

Servers use the last. Short commands have no vector code and do without the optimizing compiler. With
that, and with one node a bank and half the records on a small machine, the demo took 32 s on the same
two cores.

### The AOT cache was built and dropped

| `aloof snapshot` | CPU s | Wall s |
|---|---|---|
| No cache, both compilers | 4.2 | 2.0 |
| No cache, first compiler only | 2.7 | 1.9 |
| One cache for all commands, without linked classes | 2.3 | 1.6 |
| A cache trained on this command alone | 2.0 | 1.3 |

A cache with linked classes is tied to the module set, and only nodes have the vector module. The
shared cache needed a rehearsal of a whole consortium, added 13 s and 71 MB to every build, and saved
a sixth. A compiler flag saved more, for nothing.

## Builds under running processes

The JVM opens jars lazily, so replacing one breaks a running node later and far from the cause. The
launcher builds each state of the sources, known by its checksum, into a new folder, and deletes old
folders only when no process names them.
