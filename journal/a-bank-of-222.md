# A bank of 222 on machines

## The questions

In 0.6.0 such a bank [did not come up](where-the-time-goes.md#the-bank-of-222). One host can run 222 small processes, but can't give each a core, 4 GiB and a disk of its own.

1. Do [the driver's](trial-driver.md) steps work when each machine is given them separately? Ten machines with little data answer that.
2. On 222 machines of one core and 4 GiB, do all first loads of 25 million `payments` end within 12 minutes, with no election and no failed load?
   Does the bank then commit three nights, and restart within two minutes? How long do a day's load and expiry take, also at the peak, beside a bank of four? If it misses, what is the bottleneck?
