# A poll of an empty source outranked a load that was put back

**Found by** the tester of feeds, a model.

**Showed as** a deleted record that came back and a correction that was overwritten, with exit 0. A feed's only load was undone, the feed found its table empty, and the load was put back.

**Cause.** With no standing watermark [to rest on](conn-undo-of-empty-load-keeps-watermark.md), the poll's went on top, as that of a load with rows.

**Fix.** It goes under all others. With 16 undone versions it still goes on top: that takes `--from-start`, and at the bottom it would be dropped at once.

**Test.** `LateCommandTest.aPollThatFoundNoWatermarkDoesNotOutrankALoadThatIsPutBack`, which fails without the fix.

**Cost.** None known.
