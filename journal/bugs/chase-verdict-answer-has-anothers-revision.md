# A verdict is answered with a colleague's

A tester of leads, a model, had twelve analysts judge one record. A 200 could hold a colleague's later verdict and revision, with which the next change replaced that unseen.

The answer read the record's last verdict after the commit. A case's etag had the same fault.

Both now use `Verdicts.outcome`, which finds the caller's own entry in the record's history, or the one that it repeated.
We first meant to return it from `apply`, but a command that is committed twice gets no answer there. The fix costs a walk of one record's history.

`WebStateTest.aChangesOutcomeIsItsOwnWhateverCameAfter` got revision 102 for 71 while the last verdict was read.
