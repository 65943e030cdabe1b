# A watermark that loses no rows

## The problem

Each night should take only a table's new rows. The usual `WHERE mark > last` loses rows in three ways,
and each is now a test against PostgreSQL.

| Way | Choice |
|---|---|
| A row arrives later with the same value as the last one taken, as is normal for dates and whole seconds | Ask for `>=`, and remember hashes of the rows taken at that value |
| A transaction takes its value early and commits after the load | `--overlap` starts that far back. No query on the column alone can see such a row coming |
| One row is dated 2924 | Rows over 15 hours ahead are loaded but don't move the mark |

## Options for rows at the mark

Only the last was built.

- Plain `>=`. Loading a row twice only replaces it, so this is safe for the table. But a quiet night
  would report rows, and a record that was deleted from the bank would come back each night.
- A mark of (value, id). It needs later rows to have higher ids, which text ids and corrections don't.
- Hashes of whole rows, so that a row corrected without a new value is taken too. 8,000 fit in a catalog
  note. Rows past that fall back to plain `>=`, which errs towards loading twice.

## Where it is kept

In the bank's catalog, in the same Raft entry as the load's commit. A file beside the loader would be
written either before the commit, losing rows after a crash, or after it, and would tie the feed to one machine.
