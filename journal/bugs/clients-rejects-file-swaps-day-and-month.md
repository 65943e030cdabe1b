# A rejects file swapped day and month without its load's time format

**Found by** the clients tester, a model, as a lead.

**Showed as** `01.02.1971` of `--time-format MM.dd.yyyy` loaded as 1 February from the mended file.

**Cause.** Features were respelled for the rejects file, and times were not.

**Fix.** A time that could be read from text is written in ISO 8601 and UTC, and a rejects file's reader takes that form under any format.
A time that was itself bad stays as it was, and needs the load's options.

**Test.** `MendedRejectsTest.timesSurviveTheirFormat`, which fails without the fix.

**Cost.** The rejects file no longer shows such a time's own spelling.
