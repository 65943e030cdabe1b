# A restore brings back a keep rule that was changed under an earlier release

Open.

**Found by** the tools tester, a model, from reading.

**Showed as** In the simulated bank: a change of the rule as 0.3.0 logged it leaves the bank's last mark as it was. A bank restored from before it, with no load since, is then not behind, and expires by the older rule. The backup keeps the records, and `aloof restore` says that it has a rule.

**Cause** Only [since 0.4.0](copies-lost-keep-rule-revives-expired-records.md) has a change a position and a receipt. Older entries must replay as they did.

**Fix** None. The change left no trace but the rule itself: the catalog of 0.3.0 doesn't show when it changed, or that there once was one. So the ledger can learn of it in only two ways.

- A new mark at the upgrade, in every bank, since one without a rule may have ended it. Each backup from before would then be behind although it lacks nothing, just when such backups are most likely to be needed.
- The rule in every report, to be compared when the marks are equal. That works, and was not built: it tells the operator how long each bank keeps records, which no bank discloses today. A digest of a number of days hides nothing, and a salt would have to be in both of the old catalogs.

The gap needs a backup from 0.3.0, a change under 0.3.0 after it, and no load, expiry or change of the rule since. The bank's next load closes it.

**Test** `KeepRuleTest.aChangeThatAnEarlierReleaseMadeIsAMark`, expected to fail.
