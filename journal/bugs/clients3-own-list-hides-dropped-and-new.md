# An own list hid what was dropped or new

**Found by** the tester of the clients, a model, on real processes.

**Showed as** an unfiltered export with no dropped and no new records, after three had left the shared list and come back. They had stayed on the bank's own.

**Cause.** The lists were compared with the own ones joined on, and the filter then hid a line by its present rank.

**Fix.** A review keeps a second comparison, of the shared lists alone. The manual has the own list continue the shared one only with the bank as the filter, so we took both halves for bugs. With that filter, and in a record's panel, such a record is still here.

**Test.** `ListsTest.withoutAFilterOnlyTheSharedListsAreCompared`, which failed first.

**Cost.** Under `per-bank`, the cache holds the shared list's lines twice.
