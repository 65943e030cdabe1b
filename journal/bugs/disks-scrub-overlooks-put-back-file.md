# The scrub overlooked a file that was put back

**Found by** the tester of disks, a model.

**How it showed.** A piece was missing on all holders at their start. After the file was put back, as the status advises, `aloof scrub` still said that no machine had a sound copy.

**Cause.** The store lists its folder only at the start, and the scrub walked that list.

**Fix.** `aloof scrub` also looks on disk for each piece that the catalog lists and the node lacks. Such a file counts as damaged until it is verified and synced. Listing the folder again would race with writes and deletions.

**Test.** `StorageFaultTest.aScrubFindsAFileThatWasPutBackAfterTheStart`.

**Cost.** One look at the folder for each missing piece.
