# Undoing an expiry

## The problem

`expire --before` with a wrong year emptied a bank. It printed no count, had no key, and the next list said nothing.
An expiry is one catalog entry and touches no row, so undo, which follows the rows that a load wrote, had nothing to follow.

## Options

These were reasoned, and only the last was built.

| Option | Outcome |
|---|---|
| Delete the expired ids as an ordinary load | It writes a tombstone for each row, every night, where an expiry costs one entry |
| Cancel the entry | Rows would come back to life inside pieces that nodes and indexes hold. Both rely on a piece's dead rows only growing |
| Store the rows again as a new load | Chosen. Only the undo is dear, and nothing that reads rows changes |

Compaction could not simply keep the rows: a rewritten piece takes the position of its stripe's end, and an expiry
only reaches pieces before it. So while an expiry can be undone it ends a stripe, as a pin does.

Two later changes leave no trace on an expired row: another expiry, and the undo of an earlier load. After either, the
undo could bring back a row that should stay gone, so it is refused until they are undone too. A later load of the same id
simply stands. `UndoTest` checks these rules against a map, with random loads, undos and compactions.

A standing rule's expiry stays without a receipt. It happens inside the cut of a snapshot, where nothing can be counted.
Setting the rule prints what it would take, and a list names each bank that has lost over half its records, whatever the cause.
