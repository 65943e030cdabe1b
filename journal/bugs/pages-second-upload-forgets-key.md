# A second upload made the page forget the first one's key

**Found by** a tester of the pages, a model, in a browser.

**Showed as** With the coordinators down, A and B were uploaded. Sending A again, as the page advised, stored it anew and reverted a colleague's corrections.

**Cause** `keyedChange` kept only the last request, and knew a repeat only by the same options and the same time of the file.

**Fix** It keeps every unanswered request, also of runs and tokens. An upload is a repeat if its name and size are the same, and choosing the file brings its options back. The bank refuses other rows under a used key. A refused repeat or a refused undo no longer drops the key.

**Test** `LoadsPageTest.anUnansweredUploadKeepsItsKeyAndItsNoticeThroughOthers`.

**Cost** A mended file of the same name and size is refused once, if the first was stored. Keys end with the tab, so closing it or signing out asks first while there are any. Kept for longer, they would outlast the session on a shared computer.
