# A drafted schema held a record's value

**Found by** the model that listed the promises, from reading.

**Showed as** a `missing` or a `clip` that was one record's value to 7 digits, in a file that goes to all banks. A column that one record had filled in gave its value, to 2 digits, as the scale.

**Cause** The draft took its quantiles straight from the sample. The manual only advised rounding them.

**Fix** It takes the roundest number among the 0.5% of the values around the quantile, and at least 11. With fewer, 0 stands in and a flag's step is a power of ten.
A fixed number of digits would not do: it moves the median of values near 1,000,500 out of their range. A record may still happen to have the round number, and a value that the whole crowd shares stays as it is.

**Test** `SchemaDraftTest.aDraftHoldsNoSingleRecordsValue`. An older test expected one of its two records' values as the stand-in, and now expects 0.

**Cost** A stand-in may be 0.25% of the sample, or 5 records, away from the median. Existing schemas don't change.
