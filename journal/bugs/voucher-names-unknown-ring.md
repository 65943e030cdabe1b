# A voucher names a ring that its claim lacks

`SolverPropertiesTest.equalsThePooledListOnEveryNight` failed once in two full runs with the same solver, at `VoucherWatch.check`: ring 5 of 4.

The fault was the watch's. Calls to one bank overlap, so a bank may vouch for a claim before it has answered the call that brought it.
The watch learned of claims from answered calls. It took such a proof for unclaimed, skipped it without skipping its rings, and read those as the next proof's.

It now notes a claim when that is sent, and skips the rings too. It still reports a proof that nobody has claimed by then.

With vouches held back by 150 ms and the claims' answers by 100, the failing sample failed under the old watch ("which nobody has claimed"), and passed 25 tries under the new.
Our first guess, that a handle was claimed again with fewer rings, was wrong: later verdicts get handles of their own.
