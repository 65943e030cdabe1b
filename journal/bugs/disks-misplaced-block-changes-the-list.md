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

**What stays.** Pieces that 0.5.0 wrote keep their weak checks until a compaction rewrites them. Rewriting all at the upgrade would copy one holder's unseen damage over the two sound copies. The changelog says how to compare the copies. Format 1 has a checksum of the whole body.

A rewrite would be safe only after the three copies were compared at one state of erasure, with a majority to mend the odd one. It would also give every row a new piece, which must all be indexed anew and backed up again. That was not built.

**Cost.** A loader makes one more pass over each piece's checks, and a read one more xor. Neither was measured.
