# Card numbers in a spreadsheet's guard were listed

**Found by** the tester of sources, a model.

**Showed as** Ids such as `="4111110000007778"` loaded without pseudonyms, and one reached the committed list. By reading, `--verbatim-ids` also let `'4111…` and `4111….0` through.

**Cause** `CardNumber` removed only spaces and dashes, and `SpreadsheetGuard` knew only the apostrophe.

**Fix** The card test drops all that is no letter or digit, leading zeros, and a float's zero decimals or exponent. Each id still gives one number, so the chance of one in ten holds. Numbers whose digits past the 15th a spreadsheet has zeroed are counted apart, with the same bound, since the other digits give the check digit. An id such as `="007"` is refused like one with an apostrophe. No stored id is respelled.

**Test** `CardNumbersTest.whatAnExportPutsAroundThemHidesNone` and `norDoesAnExponentOrAZeroedCheckDigit`, and `IdsTest.oneIdThatIsAFormulaIsRefusedUnlessVerbatim`. All failed before the fix.

**Cost** Ids of 16 digits that begin like a card and mostly end in 0 need `--accept-card-ids`. Those beside letters were [fixed later](loads-card-numbers-beside-letters.md).
