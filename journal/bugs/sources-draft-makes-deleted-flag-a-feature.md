# A draft made a flag of deletion a feature

**Found by** the tester of sources, a model.

**Showed as** `aloof schema` took `_fivetran_deleted` for a feature, and the deleted row was stored as an outlier.

**Cause** The draft did not know such columns, and the load's check left out features.

**Fix** The draft leaves them out, and says why. For schemas that have one, see [the check of all columns](sources-op-folder-stores-deletions.md).

**Test** `SchemaDraftTest.aColumnOfOperationsIsNoFeature`, which failed before the fix.

**Cost** None for a draft.
