# A second undo of an unconfirmed verdict dropped the draft note

**Found by** the files tester, a model.

**Showed as** an empty note after `F`, a note, Esc, `U`, `U` with the gateway down. And a note that was left with Esc under an
unconfirmed verdict was saved by the resend, though with the gateway up it stays a draft.

**Cause.** A note counted as typed only if it differed from the field at the last change, not from what that change saves. A resend read the field anew.

**Fix.** Both go by the note that the last change saves.

**Test.** `MishapsPageTest.aDraftNoteOutlastsTwoUnconfirmedUndos`, which fails without the fix. So does
`anUnconfirmedVerdictIsSentAgainThoughSheTypedInItsNote`, which had expected the typed note to be saved.

**Cost.** None.
