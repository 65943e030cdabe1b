# Another connection's warning refused a sound MariaDB table

**Found by** the tester of feeds, a model.

**Showed as** exit 2 with "raise max_error_count to see why", from a server with `max_error_count = 0`.

**Cause.** A new connection can inherit an earlier one's [count of warnings](conn-mariadb-warning-unseen-without-error-count.md). Only a statement with a `FROM` resets it, and the first check came before any.

**Fix.** A session begins with such a statement, which reads no table.

**Test.** `MariaDbTest.butNotForAWarningFromBeforeTheLoad`. It was not run on MySQL.

**Cost.** One more round trip a load.
