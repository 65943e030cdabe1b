# A result that MariaDB had cut was acknowledged

**Found by** the feeds tester, a model.

**Showed as** 1,001 of a recursive query's 3,000 rows, and a value cut short by `GROUP_CONCAT`, with exit 0.

**Cause** MySQL and MariaDB only warn of these, and the loader never asked.

**Fix** `Session` asks after each statement, and refuses at any warning but a few about spelling and plans.
The message leaves values out.

**Test** `MariaDbTest.aResultThatTheServerWarnsAboutIsRefused`. It failed before the fix.
The watermark's cases were also run once on MySQL 9.6, where the loader's own SQL drew no warning.

**Cost** A query that divides by zero or casts with loss is now refused.
