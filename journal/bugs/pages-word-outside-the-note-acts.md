# A word that is typed outside the note acts once

Open. Found by reading, by a model. "fine" saves Fraud, and then its "i" turns the shortcuts off. The page names the letter that acted.

The same keys are a meant verdict and a note whose `N` was forgotten, so taking the verdict back would lose meant ones. Only pace or a modifier could tell them apart, and [both were rejected](../pages-and-intent.md#text-that-is-taken-for-shortcuts).
Every text field of the list now keeps its cursor, so it takes a slip of the analyst's own.

`TypingPageTest.aWordThatBeginsWithAShortcutJudgesNothing` shows it.
