# A late verdict takes effect although it names its revision

**Found by** the requests tester, a model.

**Showed as** verdicts that stood in their author's name after she had taken them back. It was shown over the API, not in the page:

1. Record 1 has no verdict, and record 2 is fraud at revision 1. Cut gateway A from its peers.
2. At A, `PUT /v1/verdicts?id=1&replaces=0` as fraud, and `PUT /v1/verdicts?id=2&replaces=1` as benign. Each times out after 1 s and is closed.
3. At B, `DELETE /v1/verdicts?id=1&replaces=0`, and `PUT /v1/verdicts?id=2&replaces=1` as fraud. Both get 200.
4. End the cut, about 3 s after it began. Record 1 is fraud, and record 2 is benign.

If her later changes alter something, both stand.

**Cause** `Verdicts.change` gives no revision to a change that alters nothing, so the waiting command's `replaces` still fits in `Verdicts.obstacle`. The submit in `VerdictApi.commit` goes on for 15 s (`WebState.TIMEOUT`) after the caller has left. `Pauses` hides this only for a paused gateway.

**Fix** Two rules, both in the log.

- A change that names the standing revision uses it up, even if it alters nothing. A repeat after a lost answer names an older one, and still adds nothing. A removal that names 0 and finds no verdict is recorded, and after it its author's `replaces=0` gets 409. The page then names the removal's revision by itself. This holds however late a request is delivered.
- Each change names how many the gateway knew of when the request arrived, and is refused with 503 if one of those since was for its record (`Touches`). That covers changes without a revision, and `replaces=0` after a real removal.

**Test** `WebStateTest.aLateVerdictDoesNotOverruleARemovalThatAlteredNothing` failed before the fix. `norAVerdictThatWasGivenAgain` and `aVerdictThatWaitedOverrulesNoChangeSinceItsArrival` came with it. The tester's script passes.

**Cost** The history shows a verdict that was given again, and a removal of none. A change without a revision can get 503 at a gateway that has not yet heard of the record's last one. That hit 1 of 150 changes to one record that were sent back to back to three gateways in turn.
