# A mixed load is refused as stripping

Open, and without a test. The tester of the fixes to loads, a model, showed it at b4b4ecfe.

Kind: a load is wrongly refused; minor, and new since 0.5.0.

Steps: load two files at once. One replaces records and has their attribute. The other has only new ids and lacks the column.

Expected: it loads with a warning, as the files do one by one (the control).

Got: exit 2, "The load has no column 'card', and would replace records that have such an attribute".

Cause: ingest/Loader.java, check(), makes one Lacks of what any table lacks, and storage/replica/Rivals.java, hasMore(), never looks at the new row.

Showed in 2 of 2 tries. The control passed.
