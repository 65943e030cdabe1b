# A node with an old folder took a restored bank's catalog away

**Found by** the restores tester, a model.

**Showed as** a working bank that became empty when one plain node was switched on.

**Cause.** An emptied site counts its handovers from zero, so the old node's seating had the higher version, and everyone believed it.

**Fix.** Once a bank has records, or a restore has begun, its leader commits a random founding into the seating. Versions are compared only under one founding. A process goes over to another when most of the members that it knows have.
A founding from the first moment would make the catalog of [emptied first machines](storage-retired-founders-second-catalog.md) permanent.

**Test.** `FoundingTest`.
`aNodeFromBeforeTheRestoreMovesNoSeat` fails if versions are compared across foundings.

**Cost.** A new field in seatings, at feature level 4.
