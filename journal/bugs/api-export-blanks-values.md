# An export blanks its values

The API tester, a model, stalled a node and exported a list. It got 200, and every own row lacked its time and values.

Without attributes in the schema, a fetch that took over 5 s counted as empty. That branch is gone, so the export waits 8 s and then gets 503.
Only a retired or lost snapshot is exported without values. The cost is that no list can be exported while the nodes don't answer. Its pages still show.

The test is `CasesTest.anExportWaitsForValuesAlsoWithoutAttributes`. Its one run before the fix failed for a mistake of its own, so we have not seen it fail for this cause.
