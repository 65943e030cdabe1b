# A new login link discarded the drafts that were said to be kept

**Found by** a tester of the pages, a model.

**Showed as** Her token was revoked in mid-note. She opened her new link, and the draft was gone.

**Cause** A link cleared the tab before it was known whose it was.

**Fix** The tab is cleared once the link turns out to have another name or subject, as with a typed token.

**Test** `MishapsPageTest.aDraftOutlivesANewLoginLinkButNotAnotherPersons`, which was seen to fail before the fix.

**Cost** Tokens tell nothing of their holder but a name, so a namesake who signs in to her tab gets her drafts.
