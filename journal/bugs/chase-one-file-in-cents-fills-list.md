# One file in cents filled the list

**Found by** the tester who chased leads, a model.

**Showed as** One file of ten moved the load's geometric mean by 1.6, and took all 100 places.

**Cause** Only the whole load was judged.

**Fix** Each file is judged too. In a folder that is sorted by a feature, some file rightly has only large values. So a file is refused only if the stored records have under an eighth of its share of such values. The sample's answer now counts each binary exponent for that, and still has no value.

**Test** `StoredUnitsTest.oneWrongFileOfTenIsNamed`, which failed before the fix. `aFolderThatIsSortedByAFeatureLoads` guards the other side.

**Cost** A file is not judged if its share of the sample would be under 20 values. A loader's key learns the sample's exponents, and not only their sum.
