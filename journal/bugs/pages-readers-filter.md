# The Readers export ignored the form

**Found by** a tester of the pages, a model.

**Showed as** A filter that was typed but not searched for exported all entries. The form could show a filter that the table lacked.

**Cause** The export read the address, and the form was filled in once.

**Fix** An export submits the form, and the form follows the address.

**Test** `MishapsPageTest.theReadersExportAndTableFollowTheForm`, which was seen to fail before the fix.

**Cost** None.
