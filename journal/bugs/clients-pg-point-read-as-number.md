# PostgreSQL's points and addresses were read as numbers

**Found by** the clients tester, a model, as a lead.

**Showed as** the point `(3,4)` stored as -3.4, and the `inet` 192.168.100.200 as 192168100200, with exit 0.

**Cause.** Unknown types are read as text, and text may have an accountant's brackets or thousands marks.

**Fix.** A point, address, range of numbers or record is refused in any column that is read, but for the id.
MariaDB's `SET` is still read as text, so `1,2` is 1.2 as it would be in a `VARCHAR`.

**Test.** `PostgresTest.aValueOfSeveralPartsIsNoNumber`, which fails without the fix.

**Cost.** A closed `numrange` no longer passes for a `--list-column` of two features. 0.3.0 took no record or point for a list.
