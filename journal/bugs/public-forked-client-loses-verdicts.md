# Forked workers lost verdicts

**Found by** the tester of the public interfaces, a model.

**Showed as** Four workers of a `multiprocessing.Pool` shared a client that the parent had used. All 40 calls of `judge` returned, and 3 verdicts were never stored.

**Cause** The workers inherited one TLS connection. The gateway acted on the first request, and whichever worker read first took that answer for its own.

**Fix** The client keeps a pool of connections for each process id.

**Test** `test_faults.py`: `test_a_forked_process_has_connections_of_its_own`, which failed before the fix.

**Cost** One handshake for each process.
