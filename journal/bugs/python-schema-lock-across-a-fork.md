# The Python client held a lock that a fork would copy

**Found by** a tester of the clients, a model, by reading.

**Showed as** one client waiting for another's request for the schema, under Python 3.11. A process that is forked meanwhile would wait for good, which we didn't run.

**Cause.** `cached_property` has one lock for all objects there.

**Fix.** A plain field.

**Test.** `test_no_client_waits_for_anothers_schema`, which failed first under 3.11. CI has 3.12, where it passed before too.

**Cost.** Threads may each ask once.
