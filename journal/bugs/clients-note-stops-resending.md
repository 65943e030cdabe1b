# Typing a note stopped the resending of its verdict

**Found by** the clients tester, a model.

**Showed as:** An unconfirmed verdict was not sent again once she had typed in its note.

**Cause:** Typing cleared the failure by which the timer picks its drafts.

**Fix:** Typing clears only a refusal.

**Test:** `MishapsPageTest.anUnconfirmedVerdictIsSentAgainThoughSheTypedInItsNote`.
It fails if typing clears every failure.

**Cost:** The resent verdict has the note as far as it is typed, as after a reload.
