# An `aloof undo` that had failed committed over a repeat of its load

**Found by** the testers of connectors and of the record, both models.

**Showed as** rows that went 25 s after a repeat of their load had exited with 0, once the dead command's link returned. A repeated `aloof expire --before` lost its effect in the same way, also to an undo over HTTP.

**Cause.** Only an undo over HTTP [gave way to a repeat](users-late-undo-beats-repeated-upload.md). And a repeated expiry was answered from a read, so the catalog never heard of it.

**Fix.** A command's commit names the newest revision that it has seen, and is ignored if a repeat came after that. A command that still runs looks again and commits.
A repeated expiry begins its key again, as a repeated load or undo does.

**Test.** In `LateCommandTest`, `anUndoThatFailedDoesNotOverruleARepeatOfItsLoad` and `norARepeatOfItsExpiry` fail without the fix. `butOneThatIsStillRunningGetsPastARepeat` keeps the other side.

**Cost.** A repeated expiry writes a log entry.
