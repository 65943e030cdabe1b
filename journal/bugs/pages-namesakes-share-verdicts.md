# Two people of one name shared their verdicts

**Found by** the pages' testers, models.

**Showed as** Of two tokens named Ana, the second replaced the first one's verdict unasked.

**Cause** A verdict's author was only a name.

**Fix** A verdict also has `byId`: the provider's subject, or else the token's id. Earlier verdicts are still told apart by name.

**Test** `StaffApiTest.namesakesAreColleagues`, which failed before the fix.

**Cost** With a new token, a person's earlier verdicts count as a colleague's, so the page asks before it replaces one.
