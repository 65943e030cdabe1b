# A case's unsaved verdict vanished without a word

**Found by** a tester of the pages, a model, in a browser.

**Showed as** The gateway died, or the analyst left the case before its refusal came.

**Cause** A case had code of its own, whose state ended with its form.

**Fix** A case is a draft like a record, under an id that no record can have. So it is sent again, outlasts a reload and a handover, and is named in the work bar. A refusal after an unanswered try says that the first may have been saved.

**Test** `CasesPageTest.aCasesRefusedVerdictStaysInViewAfterSheHasLeft` and `aCasesUnconfirmedVerdictOutlastsAReloadAndIsSentAgain`.
