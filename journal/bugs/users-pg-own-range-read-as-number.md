# A PostgreSQL range type of the user's own was read as a number

**Found by** the tester of clients, a model.

**Showed as** `(1,5)` stored as -1.5, with exit 0.

**Cause.** [The refusal](clients-pg-point-read-as-number.md) went by six names.

**Fix.** It takes in any type whose name ends in `range`, and `int2vector`, `oidvector` and `cube`. **Open:** a range under another name.
A list of the allowed types would refuse extensions' numbers and lists that 0.3.0 loaded.

**Test.** `PostgresTest.norIsARangeOfTheUsersOwn`, written with the fix.

**Cost.** Such a type is no `--list-column` either.
