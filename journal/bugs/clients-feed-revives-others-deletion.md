# A feed takes another source's deletion back (fixed)

**Found by** the tester of clients, a model, on real processes.

**Showed as** three records that came back with an idle poll, after `aloof delete --version-column` had deleted them at their rows' versions.

**Cause.** Any feed could take a deletion back at its version, whoever had made it.

**Fix.** A deletion from a file or a query of changes stands. One by another feed may be this feed's under an earlier query, so the poll is refused, and names `--adopt`.

**Tests:** `WatermarkCases.aFeedTakesNoOtherSourcesDeletionBack` and `norAnotherQuerysUnlessTheUserSaysSo`. They were not run before the fix.

**Cost.** Each poll surveys the range of such a row again, as for any row that it passes over.
