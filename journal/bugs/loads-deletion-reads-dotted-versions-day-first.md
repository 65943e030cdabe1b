# A deletion reads dotted versions day first

Open. **Found by** a tester, a model, by reading.

**Steps.** Ingest rows whose versions are dates under `--time-format MM.dd.yyyy`. Then delete with `--version-column`, at `01.02.2025`. That is read as 1 February, and deletes a row of 15 January.

**Cause.** Dates with points are day first by default, and a deletion has no `--time-format`, on the command line or in the API.

**A fix was taken back.** 3d9e849b gave a deletion `--time-format`, and broke `PageTest.theLoaderUploadsAFile`. A refusal would stop the sources that write the day first. The option would settle it, but an ingest takes it only with `--time-column`, which a deletion lacks too.
Meanwhile, load such deletions with `ingest --op-column`.

**Test:** `DeletionFileTest.aDeletionsVersionIsReadAsTheIngestsAre`, which is expected to fail.
