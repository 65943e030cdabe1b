# An upload stayed on a former gateway

**Found by** the tester of the API, a model. The design review added `disclosure-index`.

**How it showed.** A gateway was killed during an upload and lost its seat. After its return, and after the records' erasure, it still had the whole file in clear.

**Cause.** Only the web server emptied `uploads`, and a node without a seat builds none.

**Fix.** The process empties `uploads` at each start. While it lives, each upload removes its own files, also if the seat goes. A process without a seat empties `disclosure-index`. Its `raft` folder stays, since that may be a last copy.

**Test.** `ErasedEverywhereTest`.

**Cost.** A gateway that gets a seat again makes the index anew.
