# A record's panel lacked its time and attributes with no sign

**Found by** the API's tester, a model.

**Showed as** Whenever the nodes took over a second.

**Cause** "Not yet known" was returned as "none", and the panel stopped asking.

**Fix** A page of rows, a step and a record have `details`: ready, pending or unavailable. The pages say so, and ask again. A record also has `lacks`.

**Test** `CasesPageTest.aRecordsPanelSaysThatItsAttributesAreStillToCome`, which rewrites the answer in the browser.
