# The pages guessed a value's digits

**Found by** reading, by a model.

**Showed as** A float64 of 12345.015625 read 12345.016, on the pages and in `aloof record`.

**Cause** That float64 and the float32 12345.016 are stored as the same bits. [Three rules](../pages-and-intent.md#digits) each chose one spelling, and so each was wrong for one type.

**Fix** Nothing chooses any more. Where the short spelling is not the stored value, both are shown. Storing each column's type was not tried: it changes the pieces, and would not help stored records.

**Test** `LoadsPageTest.aFloat64ThatFitsAFloat32KeepsItsDigits`, which failed first. It replaces the expected failure in `ValueTextsTest`, which asked one text to be right for both types.

**Cost** A float32 with a fraction takes two lines on the page. The API's `text` is still the short spelling, beside the exact number.
