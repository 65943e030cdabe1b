# A reload put a newer list under a case's note

**Found by** a tester of the pages, a model.

**How it showed.** A rerun had committed, and the old list was still on the screen. After a reload in mid-note, the cursor came back into the same case of the newer list. Records that the analyst had never seen got the verdict, with half of the note.

**Cause.** Which list was on the screen was only React's state, unless a link had named it.

**Fix.** Once a record or a case is open, the address names the run and its question. A reload, another gateway, a new sign-in and the Back button all go by the address. A remembered cursor returns only to the same run.
Naming the run always would turn every bookmark into one night's list. Keeping it in the tab's storage would miss the Back button.

**The same mistake elsewhere.** A step past the last record was forgotten too, so after a reload the keys that were meant for the next judged the last one again. The tab now remembers it.

**Tests.** `CasesPageTest.aCaseStaysOnItsListThroughAReload`, `TypingPageTest.keysPastTheListsStartJudgeNothingAfterAReloadEither`.
