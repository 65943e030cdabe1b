# A block of another piece passed every check

**Found by** the tester of disks, a model.

**How it showed.** One 4 KiB block of a piece was overwritten with the same block of another. The scrub called the copy sound, `aloof record` showed another record's values, and a run committed a list without the true rank 22.

**Cause.** So that an erased row leaves no trace, no checksum in format 2's header depends on a row. A row's own check bound it only to its number. Keys, times, origins, stamps and attributes were alike.

**Fix.** In format 3 each check in the body is xored with the first 32 bits of the piece's digest, its seal.

- The body can't be compared with the digest instead. The salt is forgotten on purpose, and a stored hash would confirm guesses at erased rows.
- The content's digest is taken before sealing and as format 2 had it, so a load that is repeated across the upgrade is still known.
- The name also hashes the format. Otherwise a load that is resumed across the upgrade would give two different files one name.

**Tests.** `MisplacedBytesTest` puts every run of whole words of one piece into another. The verification must fail, and no read may give other data. It failed before the fix. `PieceTest` now also flips each bit of two files that the code of 0.5.0 wrote.

**What failed.** Two tests say that a wiped body is the same whatever the erased rows were. It now also depends on the name, which is public. They keep their assertions, and choose salts that give both pieces one seal.

**Pieces of 0.5.0** at first kept their weak checks, and every upgraded bank has only those. Now each holder seals its own copies under their old names (`OldPieces`): at its start, as one arrives, and in a scrub. A backup does so once it has committed.
The seal comes from the name alone, so all copies stay equal, and indexes, proofs and the catalog still fit. A file is verified first, and replaced by a rename. Format 1 has a checksum of the whole body.

| Not built | Why not |
|---|---|
| Check a file against its name or its catalog entry | The name hides a forgotten salt, and the entry has no other checksum |
| Have compaction rewrite them | It copies one holder's unseen damage over the two sound copies. Every row gets a new piece, to be indexed and backed up again |
| Seal in the background | Open pieces would change under the index, and runs would read unsealed ones meanwhile |

`OldPiecesTest` requires the very bytes of a new piece, for each kind, with erased rows and in bundles. `PieceTest.anotherPiecesRowIsNoticedInFormat2` starts from a file that 0.5.0 wrote.

A block that was misplaced before the upgrade gets the seal too, in that copy alone. The changelog says how to compare the copies. The nodes don't: an old compaction may have spread such a block to all three.

**Cost.** A loader makes one more pass over each piece's checks, and a read one more xor. Neither was measured. A node's first start reads and writes all its pieces once, and each start reads a few bytes of each.
