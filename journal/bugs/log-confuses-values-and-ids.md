# The log's answer for a record didn't tell its values from its id

**Found by** a tester of the pages, a model.

**How it showed.** For a candidate that was never listed, Privacy said "Yes. 4711 left in 1 run", though only its values had. A run's export was headed "Ids".

**Cause.** The log has had both since 0.3.0, but only the dated report read the entries of ids.

**Fix.** `DepartedIds` answers for all three reports, on the page, in the API and in the command. Under pseudonyms the page says that it was the pseudonym that left.
It reads a run's entries only for a record that is not on its list, since one that leaves every night usually is.

**The same mistake elsewhere.** The dated report said `false` for a run whose entries were partly lost, though the lost ones may have been those of ids. It now says `true` for a listed record, and else nothing.

**Test.** `CasesPageTest.valuesThatLeftAreToldFromAnIdThatDid`.
