# A gateway's repeat scored a request twice

**Found by** the tester of recorded histories, a model.

**Showed as** Two gateways lost each other for 9 s. One request for 60 scores made two runs, and the second was declined, so the caller got no scores and had spent 60 of the day's 100.

**Cause** The leading gateway forgot a request's key when its batch ended, while the other repeated the call whose answer it had lost.

**Fix** It keeps the last 4 MiB of answers by their keys, without the ids.

**Test** `ScoreQueueTest.aRepeatAfterALostAnswerGetsThatAnswer`, which fails without the fix.

**What stays** A new leader doesn't have them, so that score counts again, as privacy.md says. By reading, a call whose first copy arrives after its caller has given up is still scored, once.
