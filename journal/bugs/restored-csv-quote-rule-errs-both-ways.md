# The rule on stray quotes refuses some sound files, and still lets some rows vanish

**Open.** No fix has been tried. Each earlier one moved a guess: both kinds of file are valid CSV, and only their meaning differs.

**Found by** the restores tester, a model.

**Showed as** these, with text ids, and `/` for a line end:

| Command | File | Came |
|---|---|---|
| `delete` | `note,id / "Hello, world / bye",A1 / b,A2` | Refused. 0.3.0 read two rows |
| `ingest` | `id,x,y,addr / A1,1,2,"Joe / Flat B, 12, High St, Leeds" / A2,3,4,a` | The same |
| `delete` | `id,"shop / A1,x / A2,Pipe 5"` | Exit 0 with no row |
| `ingest` | `id,x,y,shop / A1,1,2,"Joe / A2,n/k,n/k,Pipe 5"` | Exit 0 with one row |
| `ingest` | `id,shop,x,y / A1,"Joe, Inc, Ltd,1,2 / A2,Pipe 5",3,4` | The same |

Seen once: features that are all `t` or `f` hide rows too, and so do NEL line ends before a line `(2 rows)`. 4,096 NULs above the header pass for a title.

**Cause.** `CsvRows.swallowsRows` wants a comma and a space in the record's last line, `CsvColumns.isWholeRow` takes one number for a row
and a bad row for none, and `CsvTable` checks the header only if numbers are read.

**Test.** `CsvLinesTest`, one case each way, expected to fail.
