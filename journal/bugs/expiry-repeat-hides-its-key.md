# A repeated expiry printed a key that brought nothing back

**Found by** a model, from reading.

**Showed as** After "not confirmed: repeat it", the repeat expired 0 records under a new key, the only one that was ever printed.

**Cause** Each `expire --before` draws a random key.

**Fix** If the bank's last change is the same expiry, the command confirms that one and prints its count and key. After other changes it is a new expiry, and `aloof loads` has the first key.

**Test** `MissingRecordsTest.anExpiryIsCountedShowsInTheNextListAndCanBeUndone`.
It fails if a repeat is a new expiry.

**Cost** One more read.
