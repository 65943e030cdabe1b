# A feed's note kept some ids, if they were its watermarks

**Found by** the model that fixed [the stamps](chase-stamp-keeps-erased-id.md), by reading.

**How it showed.** Only in the test. After a feed with `--watermark id`, the catalog had the highest id in clear, also once its record was erased.

**Cause.** The feed's note has the highest watermark, and the ends of about 64 ranges, which were sampled watermarks. No erasure looks at notes.

**Fix.** Any number serves as an end, and a lower one as the highest. Where ids are the versions, `Landmarks` takes the roundest number in a stretch of 128 rows or more. A poll that reads fewer rows keeps the last highest, since rounding anew between that and the id would close in on the id.

**Test.** `WatermarkCases.theNoteOfAFeedByIdsKeepsNone`.

**What stays.** The ends in a note of an earlier release, and ids that are dates or times. A try on H2 got no such feed to load: a `date` or `timestamp` is refused as an id, and text as a watermark.

**Cost.** Under `--changes versioned` each poll of such a feed fetches its newest few hundred rows again.
