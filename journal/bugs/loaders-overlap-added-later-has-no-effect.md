# An overlap that was added later covered nothing

**Found by** the loaders tester, a model.

**Showed as** a change within `--overlap` that was missed, because an earlier load had run without the option.

**Cause** The lowest open value never fell.

**Fix** It follows the newest value and the overlap at each load. The ranges above it are read again, and
their rows become open as they are then. That also ends the effect of a stray high value once its row is gone.

**Test** `WatermarkCases.anOverlapThatIsAddedLaterCoversItsWholeSpan` and
`theNewestValueIsOpenAgainOnceAStrayRowIsGone`. Both failed before the fix.

**Cost** None.
