# A mended rejects file loaded other values and ids

**Found by** the loaders tester, a model.

**Showed as:** Loaded with the feed's own `--decimal comma` or `--encoding`, 1.234 became 1234, and
`Köln-3` became `KÃ¶ln-3`. The id `1.000` came back as 1.

**Cause:** The file was always written in UTF-8 with points, and integer ids kept their source's
spelling.

**Fix:** Values are written with the mark of `--decimal`, and never with an unclear three decimals.
Integer ids are written in plain digits, and an unclear one stays unclear on loading. Under another
encoding, the file begins with a byte-order mark, which overrules the option. Ignoring the options
for such a file was not chosen: one that a spreadsheet has saved again needs them.

**Test:** `MendedRejectsTest`.

**Cost:** The rejects file has 1.2340 for 1.234, decimal commas under `--decimal comma`, and a
byte-order mark under `--encoding`.
