# A server that lists no warnings had its cut result loaded

**Found by** the tester of connectors, a model.

**Showed as** 1,001 of a recursive query's 2,000 rows, with exit 0, from a MariaDB with `max_error_count = 0`.

**Cause.** [The check](feeds-sql-warning-cuts-result.md) read `SHOW WARNINGS`, which lists no more than that.

**Fix.** It also asks for their number, and refuses if one is not listed. That changes no setting, for which a user might lack the right.

**Test.** `MariaDbTest.alsoIfTheServerListsNoWarnings`, which fails without the fix. A plain load, a feed and a cast that truncates were also run once on MySQL 9.6.

**Cost.** One more round trip a statement. A harmless warning that the server doesn't list refuses the load too.
