# A rebuild can't hear a later member

**Found by** the runbooks' tester, a model.

**Showed as** a rebuild that waited for good for a running bank, which had joined after a change of schema.

**Cause.** The hello's schema was checked first, against emptied coordinators that know only the first version.

**Fix.** The schema is checked only for a bank of this ledger.

**Test.** `CoordinatorTest.aLostLedgersMemberIsHeardWhateverSchemaItJoinedUnder`.

**Cost.** None.
