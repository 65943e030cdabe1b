# A file loaded twice after a change of gateway, and lost its times

**Found by** a tester of the pages, a model.

**Showed as** After a lost answer and "Continue at", the form was empty. The same file loaded again without its time column.

**Cause** The form's options stayed in the first origin's storage, and the request's key is reused only for equal options.

**Fix** The form starts from the unanswered request, and a handover carries the remembered options.

**Test** `MishapsPageTest.aLoadWhoseAnswerWasLostIsRepeatedAsItWasAtAnotherGateway`, which was seen to fail before the fix.

**Cost** None.
