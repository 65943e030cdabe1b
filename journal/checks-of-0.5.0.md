# The last checks of 0.5.0

A model made these checks. It had not written the features, but mended the finds below.

## On f2ad6e92 and b7113ddb

Another model repeated the checks of the next section, once each.

| Build | Data | Records that left | The top 1,000 |
|---|---|---|---|
| f2ad6e92 | `kdd99` | 1,484 | Equal bit for bit, `c82bc0fe` |
| b7113ddb | `aloof generate cards --records 28000000 --banks 14 --seed 771104` | 2,028 | Equal bit for bit, `9990be10` |

On b7113ddb, `./aloof demo` ran from a fresh clone and from its archive.

**A newcomer's path,** with the archive of f2ad6e92 and the manual. The export had 6,000 rows in Windows-1252, with a title, semicolons, decimal commas, euro signs, gaps and notes of two lines.
Its nine planted payments ranked first and made one case, which the Python client judged. The client was not installed with `pip`, and the pages were not opened.

The bank was backed up, given 300 more rows, emptied and restored. It was `BEHIND`, as the manual says. After the repeated load and `accept-loss`, its top 200 and its nine verdicts were as before.
A drill of that backup counted 6,000 records and committed a run. The manual needed no change.

## On e00aa184

Each data set went into 14 banks of one node, with the default caps, and a default schedule started the night. An independent program then scored the pooled files.

| Data | Records | Records that left | The top 1,000 |
|---|---|---|---|
| `kdd99` | 494,021 | 1,505 | Equal bit for bit. Its digest begins `c82bc0fe` |
| `aloof generate cards --records 28000000 --banks 14 --seed 350109` | 28,000,000 | 2,168 | Equal bit for bit, `569bd8e9` |

Neither has event times, so the day's lists were empty.

A fresh clone ran `./aloof demo`, and so did the unpacked archive of its `./aloof release`. Maven's cache was warm.

## On builds just before it

**Tests that fail on 0.4.0.** Nothing recorded that for CSV files or nights, so three tests were run against the processes of 94fc7c9c.

| Test | 0.4.0 |
|---|---|
| `CsvDeclarationsTest.aRenamedSecondHeaderSwapsNoFeatures` | Loads the row under that header, with exit 0 |
| `CsvDeclarationsTest.totalsAboveAveragesAreNoRecords` | Loads four records for two |
| `NightAccountsTest.underTheDefaultPolicyNoWindowHalvesADay` | Commits the list of half a day |

**Random exports.** 45 files had quotes, separators, line breaks, whole rows and headers in their notes, and a third never quoted. On real processes, 12 loaded at once.
The others were refused, and loaded with an option that the refusal named. All had the clean file's digest.

**The manual's length.** The README and `docs/` went from 44,070 words to 30,900. That is 30% fewer, and **misses the aim of a third** by 1,500 words.
Without the tables of messages, which grew with the protocol, it is 32.7%. A search for the old reference pages' options found all. Of their sizes, those of buffers, bundles and other internals are gone.

## Finds

| Find | Now |
|---|---|
| Four refusals of a load printed a whole card number | They show its last four digits. A tenth of other ids of that shape pass the check digit, and are masked too |
| Ids of 16 digits wrapped in the list. The first test passed unchanged, since it takes three long attributes | The attributes give way |
| A draft took a merchant category for a feature | Whole numbers named like codes are left out, with a note. Values can't tell: 5411 may be an amount |
| The README had lost the limit of a ledger and a bank that both go back | It is under Limits |

## Left open

- The simulation then issued no `token resume`, `restore --from-banks` or `--give-up`. [It does now](simulated-runbooks.md).
- Of [0.4.0's leads](leads-of-0.4.0.md), we found no trial of five: the walk of the history, input methods, a schedule of five questions, an undo beside a slow disk, and a run without a precedent after a change of schema. None was thought to lose data, answer wrongly or leak.
