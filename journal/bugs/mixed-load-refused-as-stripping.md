# A mixed load was refused as stripping

**Found by** the tester of the fixes to loads, a model.

**Showed as** exit 2 for two files that load one by one. One replaced records and had their attribute. The other had only new ids and lacked the column.

**Cause** The nodes looked only at the replaced record, for whatever any file lacked.

**Fix** `Rivals` counts an attribute as lost only if the new row lacks it.

**Test** `StrippingTest.aFileOfNewIdsMayLackWhatAnotherReplacesWith`, which failed before the fix.

**Cost** None. A piece doesn't show why a row has no attribute, so an empty cell in one file still refuses the load if another file lacks that column.
