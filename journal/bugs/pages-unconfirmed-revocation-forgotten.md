# A reload hid that a revocation was not confirmed

**Found by** a tester of the pages, a model, in a browser.

**Showed as** A plain "Revoked", with the coordinators down.

**Cause** The warning was the state of the last request, which a reload or a second revocation ended.

**Fix** The tab remembers each revocation until it is answered.

**Test** `FormsPageTest.anUnconfirmedRevocationCanBeRepeatedAfterAReload`.

**Still open** Another tab still shows a plain "Revoked", which is true at the bank. Whoever revoked has had the warning, and the bank passes the revocation on by itself once it is linked. Telling all tabs would need a new call to the leading gateway, and was not built. `CasesPageTest.everyTabShowsThatARevocationIsNotConfirmed` is expected to fail.
