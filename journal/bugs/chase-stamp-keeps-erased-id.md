# A stamp kept an erased id

**Found by** a tester, a model, that followed up others' leads.

**How it showed.** With `--watermark id`, a piece of stamps had an erased record's own id as its version, for good and also under pseudonyms.

**Cause.** A stamp hides its id behind a digest, and kept its version as it came.

**Fix.** If the column of versions is the id's, in a feed or a file, all rows of an id have one version. The stamp then holds a marker, which counts as equal to the offered version. The script would also accept a refusal, but that stops every feed of a table that only grows.

The marker is not the lowest version. A source that later offered the id under another column's name would then revive each erased record.

**Test.** `IdAsVersionTest`.

**What stays.** Stamps of earlier releases. A version that copies the id under another name [was mended later](stamp-keeps-a-copy-of-an-erased-id.md). A feed's note [had ids too](feed-note-keeps-watermarks.md).

Against another column's versions the marker was at first equal too, which [was wrong](clients5-id-stamp-outranks-later-changes.md).
