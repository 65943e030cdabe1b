# A bank's hints can pass the largest message

**Found by** a reading of the code, by a model.

**Showed as** arithmetic only: 750,000 hints with the longest ids take over 64 MiB. No run of that size was made.

**Cause** They travel in one message, and nothing limited their number.

**Fix** The coordinator sends each bank the 524,288 with the highest bounds.

**Test** `HintSizeTest` checks that so many fit. No test runs into the limit.

**Cost** The next run finds further candidates without a hint.
