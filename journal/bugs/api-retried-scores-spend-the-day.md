# Repeated scores spend the day

The tester of the API, a model, asked for 40 scores while another bank was down. The Python client's repeats made three runs, and the two that ended incomplete counted 80 of the day's 100 scores, though nothing had left.

Every run that wasn't refused counted. An incomplete one now doesn't if it disclosed nothing, provided that its count is whole or its snapshot was never cut.
The review named only the second case, which would have missed the later batches of a call, since they name their snapshot.

Test: `PolicyTest.scoresThatAreKnownToHaveLetNothingOutSpendNone`. A repeat after a lost answer still counts twice, since a request for scores has no key.
