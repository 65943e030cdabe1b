# A late verdict takes effect although it names its revision

**Found by** the requests tester, a model.

**Showed as** verdicts that stood in their author's name after she had taken them back. It was shown over the API, not in the page:

1. Record 1 has no verdict, and record 2 is fraud at revision 1. Cut gateway A from its peers.
2. At A, `PUT /v1/verdicts?id=1&replaces=0` as fraud, and `PUT /v1/verdicts?id=2&replaces=1` as benign. Each times out after 1 s and is closed.
3. At B, `DELETE /v1/verdicts?id=1&replaces=0`, and `PUT /v1/verdicts?id=2&replaces=1` as fraud. Both get 200.
4. End the cut, about 3 s after it began. Record 1 is fraud, and record 2 is benign.

If her later changes alter something, both stand.

**Cause** `Verdicts.change` gives no revision to a change that alters nothing, so the waiting command's `replaces` still fits in `Verdicts.obstacle`. The submit in `VerdictApi.commit` goes on for 15 s (`WebState.TIMEOUT`) after the caller has left. `Pauses` hides this only for a paused gateway.

**Fix** None: open. It was found too late for an attempt. The tester's idea is to do as the policy does: `Disclosures.applyEdit` logs a change that alters nothing, with the settings that it named. For verdicts, such a change must still be told from a repeat after a lost answer, which adds nothing to the history, and a record without a verdict needs a place for the revision.

**Test** `WebStateTest.aLateVerdictDoesNotOverruleARemovalThatAlteredNothing`, marked `@KnownBug`.
