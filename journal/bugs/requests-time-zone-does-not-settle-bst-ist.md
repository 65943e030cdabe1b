# `--time-zone` doesn't settle `BST` or `IST`

**Found by** the requests tester, a model.

**Showed as** bad rows whose message asked for `--time-zone`, although it was given. Nothing was stored wrongly.

**Cause.** The name was sought only among those of the zone that the library had guessed.

**Fix.** It is also sought among the given zone's.

**Test.** `EventTimesTest.theGivenZoneSettlesANameThatItShares`. The two cases were written with the fix, and only the tester's script was seen to fail.

**Cost.** None.
