# A snapshot lost its stamp after 50,000 loads

**Found by** reading, and shown in a test of the catalog.

**Showed as** another stamp for the same pinned position. After an expiry, a run would take the snapshot for one of a lost history. After a load the stamp was 0, which passes for any history.

**Cause.** The stamp was worked out from the position's receipt, and only 50,000 of those are kept.

**Fix.** A pin stores its stamp. Keeping the receipt instead would change what old log entries do on replay.
The keep rule's expiries were suspected too, but one at a pinned position is never dropped, and they are no longer reported as marks.

**Test.** `CatalogStampTest`.
It fails if the pin's stamp is ignored.

**Cost.** Eight bytes a snapshot. A bank that stores 50,000 loads without a link, over more than a day, still looks behind until the operator accepts that.
