# A restore brought back a keep rule that was changed under an earlier release

**Found by** the tools tester, a model, from reading.

**Showed as** a bank that was restored after the upgrade from a backup of 0.3.0, went by a rule that had been ended under 0.3.0, and was not behind. It took that no load had come since the backup.

**Cause** Only [since 0.4.0](copies-lost-keep-rule-revives-expired-records.md) has a change a position and a receipt. Older entries must replay as they did, so such a change left no trace but the rule itself.

**Fix** A reported mark also has a digest of the rule, and a bank with another rule at that position lacks the mark. A later change under 0.4.0 has its own mark, and ends the comparison.

The first attempt gave up. A new mark at the upgrade would make every older backup behind. The plain rule would tell the operator how long a bank keeps records, and a salt seemed to be in neither catalog. But the gap needs both to have the same loads, so the last one's key, checksum and time are a salt. Deletions, expiries, undos and empty loads are passed over, since their checksums might be guessed.

A hello's mark has no such digest. The live copy would lack that of any old machine from before the change.

No fix can help a bank that is lost before its first link under 0.4.0, since only it knew of the change. Nor is the rule compared for a bank with no receipt of a load of records. `aloof restore` says when a backup has a rule.

**Test** `KeepRuleTest.aChangeThatAnEarlierReleaseMadeIsAMark`, which was expected to fail. On real processes, from 0.3.0 on: the restored bank passed before the fix, is behind now, and is not if the rule was left alone.

**Cost** Eight bytes in a report, and the field `rule` on the link.
