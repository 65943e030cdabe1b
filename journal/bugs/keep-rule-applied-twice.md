# A keep rule whose answer was lost was applied again over its correction

**Found by** a model, from reading.

**Showed as** In the simulated bank: `--keep 9d` is applied and its answer lost, `--keep 90d` is confirmed, and the first command's next attempt sets 9 days again.

**Cause** A sender that was overtaken read the settings again and repeated, whatever had overtaken it.

**Fix** If the rule has changed to another age since the command began, it ends with exit 1 and leaves that. `machines --retire` and `--readmit` had the same mistake and share the code; any change of the layout counts for them. We first let them repeat, since they erase nothing, but a machine that was said to be safe to switch off could be active again.
A load that is overtaken also sent its commit without a bound, and now ends with exit 1 after 100.

**Test** `LateCommandTest.aKeepRuleWhoseAnswerWasLostIsNotAppliedAgainOverItsCorrection`, its twins for a retirement and a readmission, and `aLoadThatIsAlwaysOvertakenEndsAndCanBeResumed`.
The first three fail without the comparison, and the last without the bound.

**Cost** Of two different rules that are set at once, or two machines that are retired at once, one may have to be repeated.
