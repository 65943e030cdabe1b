# A readmitted bank skips the agreement to a schema

Open. The tester of the operator's tools, a model, showed it on real processes. No fix was tried, for lack of time.

**Steps.** Announce a schema that one bank's auditors don't agree to. Remove that bank, add it again, and run. Its records leave under the new schema.

**Cause.** Only the ledger checks the agreement, and only of present members (`Schemas.review`). The bank follows whatever is in force.

**Planned fix.** The bank keeps the versions that it has agreed to, among its safeguards, and declines a run under any other.
