# A small site's folders didn't start on three hosts

**Open.** No fix has been tried.

**Found by** the tester of the operator's tools, a model, on real processes.

**Showed as** nodes that exited with "another version or group size".

**Cause** Our fix of [a group that stayed at one](again-bank-keeps-one-member.md) gives the group three members, though its folders may come along.

**Fix** None yet. The fix stays, since the older bug lost data and this one is loud.

**Test** None yet.

**Cost** None.
