# The page advised loading a stored file again

**Found by** a tester of the pages, a model.

**How it showed.** The connection dropped after the file was sent, and the browser sent it again by itself. The page said "Nothing changed now ... Press again to do it anew". That press reverted a colleague's later correction.

**Cause.** The page took every repeated receipt for the answer to a second press, and left out what the load had done.

**Fix.** The page knows whether she pressed twice. If not, a repeat is her one load: "Stored 100 rows". If so, it says what the earlier attempt did, and advises nothing.

**The same mistake elsewhere.** A resent undo said "Nothing changed". And a resent upload that gave up waiting behind its own first copy got 429, at which the page forgot its key, so the next press was a new load. That one was found by reading, and has no test, since the wait takes a minute.

**Tests.** Behind a proxy that cut the connection at the answer, Chromium sent the file twice, and the page said "Stored 100 rows". In the suite: `LoadsPageTest.whatTheBrowserSendsTwiceIsToldAsDoneOnce`. `MishapsPageTest.aVerdictAnErasureAndAPolicyThatTheBrowserSendsTwiceAreNotCalledRefused` covers the other buttons without a key.
