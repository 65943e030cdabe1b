# The leads on loads that 0.6.0 began with

Reviewers of 0.5.0, all models, had read these in the code, or the journal had admitted them. "No safe fix" means that a sound source can give the very same input. That is reasoned, and not run.

| Lead | Outcome |
|---|---|
| A compressed part of 0 bytes is skipped | [Fixed](bugs/chase-empty-gzip-part-skipped.md), and [a plain one](bugs/loads-plain-part-cut-to-nothing.md) |
| The rejects file respells a version | [Fixed](bugs/sources-mended-reject-changes-version.md) |
| Other undos over rows that were passed over | [Fixed](bugs/sources-undo-removes-later-loads-rows.md). `ChangeStoriesTest` found no more in 700 seeds. [Fixed](bugs/loads-undo-does-not-wait-for-a-feed.md) for feeds too |
| A lagging log of deletions deletes a reload | [Fixed](bugs/chase-lagging-deletion-log-deletes-reload.md) |
| Cents pass in a feature that follows the id | [Fixed](bugs/chase-rising-feature-skips-unit-check.md). A nearly constant one was not tried |
| A version ignores `--time-format` | [Fixed](bugs/chase-version-ignores-time-format.md), also [in its own column](bugs/month-first-version-beside-another-time.md) |
| `deleted_at` of 0 or the year 1 deletes | [Fixed](bugs/sources-zero-date-deletes-live-rows.md) |
| A flag of 1.0 or 0.0 is a bad row | Fixed: `RareSpellingsTest`, which failed first |
| A rounded attribute outside CSV | [Fixed](bugs/sources-rounded-attribute-merges-cards.md) |
| The attribute `5411.0` in CSV is another case than `5411` | [Fixed](bugs/loads-float-code-is-another-case.md) |
| Text ids such as `1e+05` | Fixed with those attributes |
| Guarded card numbers under `--verbatim-ids` | [Fixed](bugs/sources-formula-guarded-card-ids-leak.md), and [beside letters](bugs/loads-card-numbers-beside-letters.md) |
| Stamps keep the id under `--watermark id` | Fixed: see `Stamp.against` |
| R's row names shift the cells | [Fixed](bugs/clients-r-row-names-shift-cells.md), as far as the bytes show it. The rest is open |
| The rule of `sqlcmd` under a name of one letter | Fixed: `RareSpellingsTest`, which failed first. Not if that name is the first |
| The Ctrl-Z of `copy a+b` | Left a bad row. The manual names no such file, and `copy /b` writes none |
| ISO 8601 without separators or minutes, and 24:00 | Fixed: `RareSpellingsTest`, which failed first |
| A dry run ignores `--key` | [Fixed](bugs/clients-dry-run-ignores-key.md) |
| A killed loader leaves its draft | [Fixed](bugs/clients-killed-load-leaves-draft.md) |
| An attribute that a version adds is not stored before it is in force | Left, by reading. A record keeps the attributes that it was loaded with, as the manual says, and the load notes that it ignores the column |
| Versions in binary, in hex, of 35 digits, or of the type `pg_lsn` | Left refused. They are beyond the manual's versions, and a stamp holds 28 digits |
| `2.345678E7` is taken for a rounded version | Fixed: `TimesAsVersionsTest` |
| Python's `9007199254740992.0` passes as a version in CSV | Found by `CellsTest`, and fixed |
| Delta's overwrite has a deletion and an insert of one version | [Fixed](bugs/spec-snowflake-update-deletes-record.md). [No safe fix](bugs/loads-record-is-gone-between-an-updates-halves.md) for the time between two loads |
| A second header that is a valid row | No safe fix. It is a record's very bytes. `--id-pattern` and `--expect-rows` find it |
| A line of totals under an id such as `Q1` | The same. A row may well be the sum of two others |
| An insert at the version of its id's deletion is passed over | No safe fix. It has the form of a replay, and refusing it would stop each of those |
| A changed id under the row's own `updated_at` leaves the old record | [Refused](bugs/feeds-changed-id-leaves-old-record.md) if an earlier load stored the record |
| `--completes` with a replica's lag, a proxy's filter or another driver | No safe fix. The session can't see these. `--expect-rows` does |
| `--changes versioned` misses a change under an old watermark | No fix but the default, `full`. The option is the user's word that there is none |
| A feed whose last load before 0.5.0 saw half its table | [No safe fix](what-a-feed-cannot-know.md). Those rows look like new ones |
| A Zstandard file that is cut between two frames | No safe fix. It is a whole file, since the format has no last mark |
| A JSON manifest counts two paths as one, and checksums are not compared | [Both](bugs/chase-json-manifest-misses-namesake.md) [fixed](bugs/chase-checksum-list-misses-cut-file.md). A missing name unlike all others is still not taken for a file's |
| A deletion reads dotted versions day first, and has no `--time-format` | [Fixed](bugs/loads-deletion-reads-dotted-versions-day-first.md) |
| A Hive transaction past ten million that reads as a date | [Open](bugs/sources-listed-file-not-missed.md), with no safe fix. Sound folders have such names |
| A refill of a foreign table that also empties a count | [Open](bugs/sources-refilled-foreign-table-loads-in-part.md), with no safe fix. The table was then as small in two of [three looks](known-sources.md) as one that has shrunk, and any further count can meet a refill too. No stored record is lost, and such a source completes no day without `--accept-hidden-rows` |
| A load without `--key` that died under 0.5.0 is not resumed | [Open](bugs/loads-dead-load-is-not-resumed-after-the-upgrade.md). Its pieces have other names now, so it would send all again. Its copy stays for a day, as the manual says of any. `compact --end-undo` now names such loads, and the upgrade's steps end them. Ending them unasked would end running loads too |
| Up to five card numbers, or a small share, pass as ids | No safe fix. One in ten other numbers looks the same |

The old files on [a widened id](bugs/clients-widened-id-revives-records.md), [an idle poll](bugs/feeds-old-idle-poll-defeats-undo.md), [another type](bugs/feeds-other-type-revives-newest-rows.md), [sound CSV](bugs/files-sound-csv-refused.md) and [a footer](bugs/conn-footer-lets-totals-load.md) say "Open" only of 0.4.0. None of their tests is still expected to fail.

## Files as people save them

Three samples, with integer ids, text ids and changes, were rewritten in 218 ways, such as with other separators, encodings, titles and spellings of numbers and dates. The loader's reader misread none.
42 were refused with their cause. Three seemed to differ under an ASCII locale, but that was the test program's own output, as a repeat of one showed.

After the later rules on row names and attributes, one more sample was rewritten in 58 ways. None was misread: 11 were refused with their cause, and 5 had other values or none on purpose.

After [the option for trailing separators](bugs/trailing-separator-taken-for-row-names.md), three samples were rewritten in 152 ways: ids from 1 beside amounts in cents, the same with times, and a deletion with dates as versions. 115 read the same, 33 were refused with their cause, and 3 had no rows on purpose. In one, a spreadsheet's serial days were read as numbers, which a version may be. The bank refuses those for an id whose stored version is a time.
