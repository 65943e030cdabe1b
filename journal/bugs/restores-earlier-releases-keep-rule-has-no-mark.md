# A restore brings back a keep rule that was changed under an earlier release

Open.

**Found by** the tools tester, a model, from reading.

**Showed as** In the simulated bank: a change of the rule as 0.3.0 logged it leaves the bank's last mark as it was. A bank restored from before it, with no load since, is then not behind, and expires by the older rule. The backup keeps the records, and `aloof restore` says that it has a rule.

**Cause** Only [since 0.4.0](copies-lost-keep-rule-revives-expired-records.md) has a change a position and a receipt. Older entries must replay as they did.

**Fix** None. The catalog of 0.3.0 doesn't show when its rule changed, or that it once had one. So every bank would need a new mark at its upgrade, and each backup from before would be behind although it lacks nothing. We didn't try that. The bank's next load closes the gap.

**Test** `KeepRuleTest.aChangeThatAnEarlierReleaseMadeIsAMark`, expected to fail.
