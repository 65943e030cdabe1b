# An empty parameter counted as absent

**Found by** the clients tester, a model.

**Showed as** `dryRun=` deleted, `key=` loaded twice, and `verdict=` matched everything.

**Cause** `Call.text` dropped empty values, so every reader took its default.

**Fix** `Call` refuses an empty value of any parameter with 400.

**Test** `StaffApiTest.anEmptyParameterIsRefused`, which failed before the fix.

**Cost** A client that sent empty parameters must leave them out.
