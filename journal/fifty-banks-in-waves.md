# Fifty banks in waves

## The questions

One host can't give 225 nodes a core, 4 GiB and a disk each, and a coordinator's one core only shows as a limit when 50 banks call it at once.

1. How long do a night's loads and lists take by waves, in 50 banks with 25 million `payments` a machine, and what do they wait for?
2. After the fixes that this suggests: what do the peak, a falling cut-off and failures add, and does a cold run give the same digests?
