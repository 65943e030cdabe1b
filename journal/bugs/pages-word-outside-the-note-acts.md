# A word that is typed outside the note acts once

Open. Found by reading, by a model. "fine" saves Fraud, and then its "i" turns the shortcuts off. The page names the letter that acted, and Esc and `U` take it back.

**No fix is possible while one letter saves a verdict.** `F` alone must save with no further key, so within some time. "fine" begins with the same key, and until its "i" the page has the same input. Whoever pauses that long gets the verdict. The ways around that were weighed, and none was built:

| Way | What it breaks |
|---|---|
| Take the verdict back at the "i" | `F` and then `H`, which lies beside `J`, looks the same. A slip would then remove a meant verdict that the page had called saved |
| Wait a moment before saving | It only narrows the bug to slow typists. Every verdict would wait, and [pace would decide](../keys-in-order.md) what keys do |
| Save at the next `J` or Enter | The last verdict of a sitting stays unsaved, and words such as "dunno" still reach other shortcuts |
| Shortcuts need a modifier | Shift begins sentences too, and browsers own Ctrl and Alt with `F`, `D` and `B` |

Every text field of the list keeps its cursor, so it takes a slip of the analyst's own.

`TypingPageTest.aWordThatBeginsWithAShortcutJudgesNothing` shows it.
