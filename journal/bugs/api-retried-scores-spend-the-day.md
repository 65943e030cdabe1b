# Repeated scores spend the day

The tester of the API, a model, asked for 40 scores while another bank was down. The Python client's repeats made three runs, and the two that ended incomplete counted 80 of the day's 100 scores, though nothing had left.

Every run that wasn't refused counted. An incomplete one now doesn't if the ledger counts no disclosure for it, and the judging bank's own log has no record and no point of it.
The review would exempt runs whose snapshot was never cut. That misses the later batches of a call, which name their snapshot.
Our first fix also trusted a count that wasn't marked "at least". A tester, a model, read that a bank which is down always sets that mark.

The tester of nights, a model, then showed that cancelled runs still counted. The same rule now covers them, and the test's case for that failed first.

Test: `PolicyTest.scoresThatAreKnownToHaveLetNothingOutSpendNone`. A repeat after a lost answer still counts twice, since a request for scores has no key.
