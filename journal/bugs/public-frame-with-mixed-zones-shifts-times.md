# A frame with mixed kinds of times was shifted

**Found by** the tester of the public interfaces, a model.

**Showed as** In a column with local times and times with offsets, 16:30-05:00 was stored five hours late.

**Cause** pyarrow gives a column of objects the type of its first value.

**Fix** A column that mixes local times, instants, dates or other objects is sent as text, which the bank reads cell by cell.

**Test** `test_client.py`: `test_times_of_several_kinds_keep_their_meanings`. Only the tester's script was seen to fail before the fix.

**Other ways** The review proposed a refusal, which would also hit columns that the load ignores.

**Cost** A pass over each column of objects.
