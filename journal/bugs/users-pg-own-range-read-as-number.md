# A PostgreSQL range type of the user's own was read as a number

**Found by** the tester of clients, a model.

**Showed as** `(1,5)` stored as -1.5, with exit 0.

**Cause.** [The refusal](clients-pg-point-read-as-number.md) went by six names.

**Fix.** The loader asks the server whether a column that it reads is a range (`Session.isRange`). `int2vector`, `oidvector` and `cube` join the names.
A first fix took any type whose name ends in `range`, and missed the others. A list of the allowed types would refuse extensions' numbers and lists that 0.3.0 loaded.

**Test.** `PostgresTest.norIsARangeOfTheUsersOwn` and `whateverItsTypeIsCalled` fail without the fix. An array of ranges was already refused, which `norAreTheItemsOfAnArrayOfRanges` keeps.

**Cost.** A range is no `--list-column` either. Each column of a type that the driver doesn't know takes one query that reads no row.
