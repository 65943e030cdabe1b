# A score is refused for a colleague's batch

The tester of the API, a model, asked for one score just after a colleague had asked for 200. Both got 409.

The two shared a run. When that was refused, the requests went one by one, but the first refusal was then given to all that followed.
A refusal now answers only for requests that are at least as large (`SharedScoring`). Each further refused run is smaller than the last, so they stay few.

Test: `SharedScoringTest`. The logic was moved out of `RecordScorer` to be tested, so only the script was seen to fail.
