# An id was taken for an option

**Found by** the tester of public reports, a model.

**Showed as** the usage, for `aloof pseudonyms --reveal` with a pseudonym that began with `-h`.

**Cause.** picocli takes such a word for short options. It also reads `@NAME` as a file of arguments, and `@@x` as `@x`, which would be another id or key.

**Fix.** The five options that take an id take the next word, whatever it is. Files of arguments are off.

**Test.** `ListsTest.anIdMayLookLikeAnOption`, which failed first. It doesn't tell how `@@1` is read.

**Cost.** `--id --json` now asks for the id `--json`.
