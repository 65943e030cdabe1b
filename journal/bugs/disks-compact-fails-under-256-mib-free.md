# `aloof compact` failed with under 256 MiB free

**Found by** the tester of disks, a model.

**How it showed.** With 200 MiB free on one node, `aloof compact --end-undo` ended each time with "The disk has no room for the index", and a deleted record's proofs stayed.

**Cause.** Erasing a record's proofs rewrites their file, and every write to the index folder had to leave 256 MiB free.

**Fix.** Such a rewrite (`Shelf.shrink`) may use that reserve, down to the 64 MiB of the Raft log. Below that the file is deleted. Always deleting it would be simpler, but may cost a night's disclosures.

**Test.** `FolderShelfTest`.

**Cost.** A node under 64 MiB loses its copy of a partition's proofs when a record in them is erased.
