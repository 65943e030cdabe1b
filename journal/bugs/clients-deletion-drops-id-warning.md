# A deletion didn't warn of changed ids

**Found by** the clients tester, a model.

**Showed as** `"warnings": []` for a file with the text ids `104.0` and `"105 "`, whose records stayed.

**Cause** `Loader.check` returned before it asked the scan for its warnings.

**Fix** A deletion gives them too.

**Test** `LoadingTest.aDeletionWarnsOfIdsThatAnExportHasChanged`.

**Cost** None.
