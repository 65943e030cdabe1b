# What the pages may save, and what they must keep

## The problem

Testers of 0.4.0, all models, made the pages save what nobody meant. After a reload in mid-note, "used abroad" undid one verdict and saved another.
An auditor's Save turned a colleague's cap of 100 into 9,000. Of the first 29 browser cases written for these and their kin, 26 failed on the old pages.
The other three guard against overdoing the fixes. They are in `TypingPageTest`, `FormsPageTest` and `LoadsPageTest`.

## Text that is taken for shortcuts

| Option | Outcome |
|---|---|
| Shortcuts need a modifier | Not built then, for fear of the browsers' own. It [replaced the guard](bugs/pages-word-outside-the-note-acts.md) in 0.7.0 |
| A verdict waits a moment for a letter that shows it to be a word | Not built. Pace would decide what keys do, which [it must not](keys-in-order.md) |
| A stray letter moves the cursor into the note | Not built. After one slip in blind judging, the following shortcuts become a note, and the next Enter saves it |
| The tab remembers the cursor, and keys wait until its field is back | Chosen. It covers a reload, a handover and a new sign-in, for the note and the lookup |
| A letter that is no shortcut turns the shortcuts off | Chosen too. The cursor can't return to a record that never came, and a forgotten `N` has the same effect as a reload |

Only Esc or a click turns them on again. Enter would, in blind typing, shift the later verdicts to other records.

Two things remain. A word that is typed outside the note and begins with a shortcut still acts once, and the page then names that letter.
Keys that are pressed before a reloaded page's script runs reach nobody.

## Forms

The policy form sent the last polled revision, which says what the page has seen and not what its user has.
The revision at her first key would be safe, but refuses an edit of a setting whose new value she has seen since. So each edit keeps the value that it replaces,
taken when she enters the field. If that still holds at the polled revision, that revision is the right precondition. If not, the page asks.

A verdict now names its record's revision, which counts removals, and a refusal brings the event that was in the way. That replaced the page's
guesses from histories, which had [refused a verdict for an old erasure](bugs/users-unread-history-makes-erasure-new.md).
The lead that a refusal blames a colleague was real: it did so for her own erasure in another tab.

A new secret was kept in memory only, and so was lost at a reload. Keeping the request's key and asking again would need a gateway, and the key with the issuer's token
is as good as the secret. So the secret is now part of the tab's session, beside the token that could issue another, and ends with it.

## Confirmed loads

The list of loads is the catalog's, which knows nothing of the ledger. Writing each confirmation to the bank's log would cost an entry a load.
Instead the list asks the gateways for the last position that their link had confirmed. After a restart without a link they know none, and understate.

## Digits

A float32 of 4363.26 is stored as 4363.259765625, and nothing records a column's type. Storing that would change the pieces, and not help old data.
0.3.0 shortened whatever fits a float32, and so [rounded a float64](bugs/pages-float64-rounded.md). 0.4.0 shortened only past 15 digits.

`ValueTexts` shortens past 10 digits, and all of a record whose values all fit a float32 if one has such a tail. It shows 100,000 random amounts under 100,000 as given, in either type.
It is still a guess: a float64 such as 12345.015625 reads 12345.016, and a float32 of 600000.1 among float64 columns reads 600000.125. JSON numbers stay exact, and the text goes beside them. Since 0.6.0 the pages [show both](bugs/pages-digits-are-guessed.md).

## Found on the way

- A reload saved a refused verdict with its half-mended note, since every draft with a decision was sent again.
- Any undo made the page forget an unanswered upload's key, so a repeat loaded the file twice. A screenshot showed the promise "only once" beside such an undo.
- The start form lost what was typed when its question's values changed.
- A verdict without an answer was called "Not saved", though the bank might hold it. A share of 99.6% was shown as 100%.
- Discarding a note, hiding a secret and ending a session asked nothing.
