# Loads strip attributes and event times (fixed)

**Found by** the tester of sources, a model, on real processes.

**Showed as** records without an attribute that had been announced as a feature, also once that change was withdrawn. A load without `--time-column` or an attribute's column stripped that from the records that it replaced, with a warning.

**Cause.** A column is stored as a feature or as an attribute, and a row replaces its whole record.

**Fix.** Both loads are refused without `--accept-stripping`. For the second, the nodes look whether a replaced record really has a time or that attribute, so a load that strips nothing still passes.

**Tests:** `StrippingTest`. It needs the new option, and so was not run before the fix.

A second tester read that the note of a bank without times outlived an undo which brought some back. It no longer does.

**Cost.** Such a load's ids are joined with the stored ones once more, if it replaces any.
