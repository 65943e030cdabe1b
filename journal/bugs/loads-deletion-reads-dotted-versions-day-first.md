# A deletion read dotted versions day first

**Found by** a tester, a model, by reading.

**Steps.** Ingest rows whose versions are dates under `--time-format MM.dd.yyyy`. Then delete with `--version-column`, at `01.02.2025`. That was read as 1 February, and deleted a row of 15 January.

**Cause.** Dates with points are day first unless `--time-format` says otherwise, and that option needed `--time-column`, which a deletion lacks. So such a source could not be read rightly at all.

**Fix.** `--time-format` goes with `--version-column` too, in both commands and in the API. It costs nothing.

**What stays.** A deletion that leaves the option out reads the day first, as an ingest that leaves it out does, and as the manual says. A refusal would stop every source that writes the day first.

**Test.** `DeletionFileTest.aDeletionsVersionIsReadAsTheIngestsAre` failed before. As a known bug it gave the deletion no option, and now it gives the ingest's.
