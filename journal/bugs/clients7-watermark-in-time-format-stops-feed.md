# An integer that was both watermark and time stopped its feed

**Found by** the seventh tester of clients, a model. No release has had it.

**Showed as** exit 1, "The query's rows changed while they were being read", at each poll with a new row, under a `--time-format` such as `'1'yyMMdd` or `MMddyyyy`.

**Cause.** [The pattern made a time of the version](chase-version-ignores-time-format.md), and the poll then asked the integer column for a range of seconds since 1970.

**Fix.** Digits with the year first stay a number after fixed digits too, as 0.5.0 stored them. Under any other pattern a poll of such a column reads all rows, and asks for no range.

| Not built | Why not |
|---|---|
| Leave each SQL integer a number | Under `MMddyyyy`, an id's row of December would win over its row of January |
| Take `yyyyMMddHHmmss[SSS]` for sorted | Any value with milliseconds is above all without |

**Tests:** `WatermarkCases.anIntegerMayBeBothWatermarkAndTime` and `TimesAsVersionsTest.alsoAfterAFixedDigit`, which failed before the fix.

**Cost.** Each such poll transfers the whole table, which was not timed. Without `--watermark` it hinders undos as a replayed file does.
A source that 0.5.0 loaded under such a pattern is refused until it has a new `--version-scope`, or a pattern without optional parts.
