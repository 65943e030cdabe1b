# The doctor passed an HTTPS key that anyone could read

**Found by** the tester of the operator's tools, a model.

**Showed as** "ok certificates" and exit 0 for a node whose HTTPS key had mode 644. Whoever holds that key is sent the staff's tokens.

**Cause.** The check of the mode named only the machine's own key.

**Fix.** It covers both. It costs nothing.

**Test.** `DoctorTest.andSuchAKeyForHttps`, which failed before.
