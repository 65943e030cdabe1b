# Rounded attributes merged two cards

**Found by** the tester of sources, a model.

**Showed as** pandas wrote two cards as `6.759649826438453e+18`, and they became one case.

**Cause** The test for lost digits knew only a capital `E+` with two digits.

**Fix** `Ids.requireAllDigits` refuses any signed exponent, and gives other spellings of a float the test that integer ids have. Text ids share it. Codes such as `12e45` stay.

**Test** `AttributesTest.aRoundedNumberIsABadRowInAnySpellingAndSource`, which failed before the fix.

**Cost** A text id such as R's `1e+05` is now a bad row without `--verbatim-ids`. The text `5411.0` is still another attribute than `5411`.
