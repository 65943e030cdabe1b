# A folder of operations stored its deletions

**Found by** the tester of sources, a model.

**Showed as** A change feed in folders such as `_change_type=delete` loaded without `--op-column`, and a deleted outlier led the list.

**Cause** Well-known names were sought only among the ignored columns, which leave out a folder's and the features.

**Fix** They are sought among all columns.

**Test** `FoldersTest.aColumnOfOperationsIsSeenInAFoldersNameAndAmongTheFeatures`. Its first form failed for a wrong reason: its helper implied `--op-column none`.

**Cost** A bank whose schema has a feature or attribute such as `op` needs `--op-column none`.
