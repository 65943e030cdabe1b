# A `cube` off the search path was read as a number

**Found by** the tester of feeds, a model.

**Showed as** `(3)` stored as -3, with exit 0.

**Cause.** [The refusal](users-pg-own-range-read-as-number.md) went by the bare name, and the driver gives `"ext"."cube"`.

**Fix.** It is refused in any schema.

**Test.** `PostgresTest.norIsACubeOffTheSearchPath`.

**Cost.** A user's own type of that name is refused too.
