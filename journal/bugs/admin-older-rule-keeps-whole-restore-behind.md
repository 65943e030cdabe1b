# A whole backup stayed behind after an older one

**Found by** the tester of backups and upgrades, a model, on real processes.

**Showed as** a bank that was `BEHIND` with its newest backup. Its keep rule had been changed under 0.3.0, and a backup from before that had been restored first.

**Cause** Our own [digest of the rule](restores-earlier-releases-keep-rule-has-no-mark.md). The older copy's mark became the bank's last, with the same position and the older rule, and the whole copy lacked it.

**Fix** The ledger keeps no rule with the mark of a copy that is behind. A rule that is set on that copy makes a position of its own.

**Test** `ForgottenLoadsTest.theKeepRuleOfACopyThatIsBehindIsNotAskedOfTheNext`, seen to fail.

**Cost** None.
