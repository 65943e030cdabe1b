# A readmitted bank skips the agreement to a schema

**Found by** the tester of the operator's tools, a model.

**Showed as** records that left a bank under a schema which its auditors had declined. The operator had removed the bank and added it again.

**Cause.** Only the ledger checked the agreement, and only of those who were members at that moment.

**Fix.** An admission notes the bank as `unasked` in the version in force. The bank answers under such a version, and loads under it, only if it was founded with that schema, has had it in force, or agrees to any. Its auditors can agree late. This also covers a new bank that was set up with an earlier version, and a later run on an old snapshot.

**Test.** Three cases in `AgreedSchemaTest`. `aBankThatIsAddedAgainAnswersUnderNoVersionThatItHasMissed` failed first, and the others guard against refusing too much.

**Weighed, and not built.** With a list of agreed versions only at the bank, an upgraded bank would have declined its old snapshots, and a restored one the version in force.

**Cost.** 32 bytes of catalog for each version. A bank that is restored from before a late agreement must agree again. An admission under an earlier release is not noted.
