# Joined exports with quoted headers were refused

**Found by** the tester of sources, a model.

**Showed as** Two of PowerShell's exports, joined by `cat`, drew "a second header has other columns than the first".

**Cause** The second byte-order mark was trimmed only after the parser had taken the field for unquoted.

**Fix** A mark at the start of a line is removed before parsing.

**Test** `CsvLinesTest.joinedExportsMayEachHaveAByteOrderMarkBeforeAQuotedHeader`, which failed before the fix.

**Cost** One search of each chunk. Not timed.
