# The full target

## The questions

The target has never run: 25 billion `payments` in 50 banks of about 222 down to 4 machines, on 1,000 machines of one core and 4 GiB.
[Fifty small banks](fifty-banks-in-waves.md) and [one of 222](a-bank-of-222.md) have each run on under a quarter of that. Neither shows the largest bank answering 49 others, or how slow the slowest of 1,000 machines is, and no smaller cluster can.

1. Do all banks come up and take their first loads at once?
2. How long do an ordinary night, the peak, a night with failures and a falling cut-off take, and what do they wait for?
3. Does a cold run give a night's digests, and does an audit pass?

The machines can be held for under an hour, so the steps go in that order, and each run has a deadline.
