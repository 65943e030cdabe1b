# Judging a case again blanked its notes unasked

**Found by** a tester of the pages, a model, in a browser.

**Showed as** Colleagues' notes were gone after a prompt that named only verdicts.

**Cause** The API said nothing of a case's notes.

**Fix** A case counts its notes by author, and the prompt names them.

**Test** `CasesPageTest.thePromptNamesTheNotesThatACasesVerdictReplaces`.

Keeping the notes was rejected: a verdict has one author, so a colleague's words would stand under another name and another verdict. They stay in each history.
