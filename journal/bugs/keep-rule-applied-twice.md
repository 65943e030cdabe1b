# A keep rule whose answer was lost was applied again over its correction

**Found by** a model, from reading.

**Showed as** In the simulated bank: `--keep 9d` is applied and its answer lost, `--keep 90d` is confirmed, and the first command's next attempt sets 9 days again.

**Cause** A sender that was overtaken read the settings again and repeated, whatever had overtaken it.

**Fix** If the rule has changed to another age since the command began, it ends with exit 1 and leaves that. Retirements still repeat, since they erase nothing.

**Test** `LateCommandTest.aKeepRuleWhoseAnswerWasLostIsNotAppliedAgainOverItsCorrection`.

**Cost** Of two different rules that are set at once, one must be repeated.
