# A new HTTPS certificate without its key broke every handshake

**Found by** the reports tester, a model.

**Showed as** The API and the pages were down, while `/readyz` and the log said nothing.

**Cause** `Web` loaded the two files without checking that they fit.

**Fix** It reads them with `KeyChain.read`, as `aloof doctor` does. The old pair stays in use, and the log says why.

**Test** `StaffApiTest.aCertificateWithoutItsKeyIsNotTakenUp`, which failed before the fix.

**Cost** None.
