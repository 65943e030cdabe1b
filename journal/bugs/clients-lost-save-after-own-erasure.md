# A lost save after her own erasure was not sent again

**Found by** the clients tester, a model, in 2 of 32 rounds of its fuzzer.

**Showed as** a draft that stayed under "Not saved", with the word that a colleague had judged the record first. She had erased its notes herself, and her next save was lost on the way.

**Cause** An unanswered draft may hold a note that was saved and then erased, so the page refused its resend if the history had any erased note. It didn't ask which came first. "Try again" met the same refusal.

**Fix** A decision notes the newest erased note that the page knows of, from a read or from her erasure in this tab. Only a later one refuses the resend, and the message says so. "Try again" is a new decision.
Going by the newest revision that she had seen would be wrong: a draft can repeat an older note that is erased afterwards.

**Test** `MishapsPageTest.aLostVerdictIsSentAgainAfterHerErasureButNotOverOne`, which failed before the fix. The fuzzer was not run again.

**Cost** None. If she decides before a new tab has read the record's history, a lost save still needs "Try again".
