# A raise that had timed out overruled a lowered cap

**Found by** the history tester, a model.

**Showed as** a cap of 50,000 after an auditor had set 10. Her first raise had got a 503 at a gateway that was cut off, and arrived after the outage.

**Cause** An edit had a random key and no condition, so a repeat didn't cancel it.

**Fix** An edit says how many changes its sender had read, and the state machine drops it if a later change has named one of its settings. The command reads that number before it sends, the API at the start of the request. Edits from the config and from recovery are guarded alike. The gateway doesn't try a dropped edit again, since its caller may be gone.

**Test** `PolicyTest.anEditThatWasGivenUpOverrulesNoLaterOneEvenIfThatChangedNothing` and `ofTwoEditsAtOnceTheSlowerIsRefusedOnlyIfBothNameOneSetting`. Both failed before the fix.

**Cost** One more read for each edit. Of two edits of one setting at once, one is refused. The disclosure log has format 4.
