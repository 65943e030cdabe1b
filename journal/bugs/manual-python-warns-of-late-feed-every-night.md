# The client warned of a late feed every night

**Found by** the tester of the manual, a model.

**Showed as** "Run 1 may lack the last feed of ." on each list of a night that waited for feeds.

**Cause** It looked whether `lateFeeds` was there, and not whether it named a bank.

**Fix** An empty list draws no warning.

**Test** `test_faults.py`: `test_only_a_late_feed_draws_a_warning`, which failed before the fix.

**Cost** None.
