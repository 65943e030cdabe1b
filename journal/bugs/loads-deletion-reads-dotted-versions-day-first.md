# A deletion read dotted versions day first

**Found by** a tester, a model, by reading.

**Steps.** Ingest rows whose versions are dates under `--time-format MM.dd.yyyy`. Then delete with `--version-column`, at `01.02.2025`. That was read as 1 February, and deleted a row of 15 January with exit 0.

**Cause.** Dates with points are day first unless `--time-format` says otherwise. That option needed `--time-column`, which a deletion lacks, so such a source could not be read rightly at all.

**Fix.** A deletion takes `--time-format` as the pattern of its versions: in the command, in the API and so in the Python client, and on the page. Without it, a dotted date whose day could be its month is a bad row that names the option. The page sends its format only if the time column is empty or the version column, since it remembers that of the event times.

**What failed.** 3d9e849b moved the option's check for all loads. That changed the refusal that `PageTest` expects of an upload, and it was taken back. It had also still guessed when the option was left out, left the page without it, and ignored a pattern such as `yyyy-dd-MM`. Now an ingest's options and messages are untouched.

**Cost.** A deletion with day-first dotted versions needs `--time-format d.M.yyyy` on most of a month's first twelve days.

**What stays.** An ingest without a pattern reads points day first, as the manual says, also for the rows that `--op-column` makes deletions. Its one pattern belongs to the event times, so a refusal there could leave a sound source with no option that loads it.

**Tests.** `DeletionFileTest.aDeletionGuessesNoOrderOfDayAndMonth` failed before the fix. `aDeletionsVersionIsReadAsTheIngestsAre` was the known bug, and now gives the option, in five patterns. `CsvDeclarationsTest` has the command and the API, and `LoadsPageTest` the page.
