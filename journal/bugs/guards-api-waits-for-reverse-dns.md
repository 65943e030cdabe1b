# Each API connection waited for reverse DNS

**Found by** the guards tester, a model.

**Showed as** With a silent name server every new connection took 10 s, and the access log had names for addresses.

**Cause** Helidon's NIO listener calls `getHostName` on the peer to make its TLS engine.

**Fix** The server uses Helidon's plain TLS sockets, which look nothing up.

**Test** `StaffApiTest.aClientsAddressIsNotLookedUp`, which failed before the fix.

**Cost** Not measured.
