# A sentence that was typed outside the note acted

**Found by** a model by reading, and twice more by testers, also models.

**How it showed.** On a colleague's Benign, "fraud? ask him" replaced it with Fraud, past any undo: `F` raised the question and `R` answered it. After `J`, "unusual amount" undid the record before, jumped back and joined its note.

**Cause.** One letter was both text and a command. Until "fine" reaches its "i", the page has the same input as for `F`, so no guard can tell them apart. The guard that turned shortcuts off at the first other letter came too late for every word that begins with several.

**Fix.** A key that writes never acts. Each shortcut needs Alt, and text goes into the open record's note, so there is no `N` to forget. The guard is gone, but for keys whose record never came.

| Way | Why not |
|---|---|
| Take the verdict back at the "i" | `F` and then `H`, which lies beside `J`, looks the same. A slip would remove a meant verdict |
| Wait a moment before saving | It only narrows the bug to slow typists, and [pace would decide](../keys-in-order.md) what keys do |
| Keep `J` and `K` as plain letters, since they save nothing | "keep an eye on it" would go back and write into the record before |
| Keep Enter for saving a note | Whoever presses a plain `J` out of habit, and then types and ends the next note, would save both on the first record |
| Digits for verdicts | "3 payments in a row" |
| Shift or Control | Shift begins sentences, and Control+F is everybody's search |
| Alt+D for bad data | People press it to reach the address bar, so it is Alt+X |
| Option alone on a Mac | It writes letters, such as the dots of an umlaut. Control alone edits there, so it takes both |

The earlier verdict, that a modifier is impossible because browsers own Alt with `F` and `B`, was a wrong guess: a page may take those. Alt can stay held, so going through records takes as many strokes as before, and a note takes two fewer.

**Found on the way.** The cursor now stays in a note after its verdict. So keys that continue an interrupted step are dropped in fields too, or they would join the note of the record before. The longer labels first cut off the panel at 1,024 pixels, which only a screenshot showed. Every page test now checks that.

**Tests.** `TypingPageTest.aSentenceReplacesNoColleaguesVerdict`, `aSentenceLeavesTheRecordBeforeAlone` and `noKeyThatWritesActsWhereverItBeginsAText`, and `CasesPageTest.aSentenceAfterACasesVerdictGoesIntoItsNote`.

**In browsers with windows.** The tests' Chromium has no menus, which could take a shortcut first. So the shortcuts were also pressed through X11 in Chromium 156 and Firefox 153, singly and with Alt held, and all acted. A Mac and Windows were not tried.
