# The log denied that a listed pseudonym had left

**Found by** a tester of the pages, a model, in a browser.

**Showed as** "Nothing has left under the id", on the page and from `aloof disclosures --id`.

**Cause** The text was read only as an own id, and so was hidden a second time.

**Fix** It is first read as a pseudonym, and taken so if the log or the bank knows that. The answer names the own id.

**Test** `CasesPageTest.aPseudonymThatLeftIsKnownToHaveLeft`.

**Cost** One more lookup at a bank with pseudonyms.
