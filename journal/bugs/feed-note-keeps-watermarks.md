# A feed's note keeps some ids, if they are its watermarks

Open. A model found it by reading, while it fixed [the stamps](chase-stamp-keeps-erased-id.md).

**Steps.** Feed a table with `--watermark id`. Delete the record with the highest id, and run `aloof compact --end-undo`.

**Cause.** The feed's note in the catalog has the highest watermark, and from 513 rows on the ends of about 64 ranges, which are sampled watermarks. They are unmasked, and no erasure looks at notes. No values or attributes are kept.

**Test.** `OtherDatabaseTest.aFeedsNoteKeepsNoId`, a known bug.

**Planned fix.** Any number between two neighboring ids serves as an end, so take the roundest. The highest is harder: rounded down, it makes each poll under `--changes versioned` fetch more rows again, and rounded anew at each poll it converges on the id. This was not tried.
