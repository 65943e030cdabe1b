# The Python client called a started run refused

**Found by** a tester of the clients, a model, by reading.

**Showed as** `Refused`, which says that nothing changed, if a gateway that had yet to hear of the run answered 404.

**Cause.** Every 404 was final.

**Fix.** `run` takes that 404 for a passing fault. If it can't follow the run, it raises `Unavailable` with the run's number.

**Test.** `test_a_run_outlasts_a_gateway_that_has_yet_to_hear_of_it` and `test_a_run_that_has_started_is_not_refused`, which failed first.

**Cost.** None.
