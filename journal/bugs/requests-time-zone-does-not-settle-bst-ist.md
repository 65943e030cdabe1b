# `--time-zone` doesn't settle `BST` or `IST`

**Found by** the requests tester, a model.

**Showed as** bad rows whose message asked for `--time-zone`, although it was given. Nothing was stored wrongly.

**Cause.** The name was sought only among those of the zone that the library had guessed.

**Fix.** It is also sought among the given zone's.

**Test.** `EventTimesTest.theGivenZoneSettlesANameThatItShares`.
Its two new cases fail without the fix.

**Cost.** None.
