# A late keep rule overruled its correction and erased records

**Found by** the history tester, a model.

**Showed as:** After a gateway's outage, a copy of `expire --keep 9d` was applied over the confirmed
`--keep 90d`, and the next snapshot expired 210 of 300 records.

**Cause:** The command was resent through another member, and nothing told the catalog that the
first copy was old.

**Fix:** `BankSettings` applies a setting only at the version that its sender read. The version
rises even if nothing changes, so `--off` also shuts out a rule that failed. A sender that is still
running reads again and repeats.

**Test:** `LateCommandTest.aLateKeepRuleDoesNotOverruleItsCorrection` and
`aCommandThatChangesNothingStillShutsOutAFailedOne`. Written with the fix, and seen to fail with it
switched off.

**Cost:** One more read. The command needs feature level 4, so it waits until all of a bank's
members are upgraded.
