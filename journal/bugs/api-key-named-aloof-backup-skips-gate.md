# A key could be given out under a name that carries rights (fixed)

**Found by** the tester of the API, a model, on real processes.

**Showed as** a revoked backup key named `aloof-backup` that saved all records and opened the token gate after a put-back.

**Cause** Only its name marks a key as the site's own, and a name counted as taken only if it had a certificate's file. That key never has one, nor has `BANK-auditor` on real machines.

**Fix** `Caller` defines all of the folder's own keys, and `aloof setup key` refuses their names.

**Test** `KeyIssuerTest.noKeyIsGivenOutUnderANameOfTheFoldersOwn`. It was written with the fix, and not run without it.

**Cost** None.

**What is left** A key that an earlier release gave out under such a name keeps its rights until it is revoked. The changelog says how to find one.
