# A late make-up passes the cap

**Found by** the tester of limits, a model.

**Showed as** 1,420 records for one night under a cap of 1,000, when the night was made up 13 hours later.

**Cause.** A scheduled run ignored all scheduled batches over 12 hours old, to spare it the night before. Age stood in for "another night", so it ignored its own night's too.

**Fix.** `Night` tells a night's runs by the ledger's stamp. They count against each other, for records and points, whatever they drew on. A night's records have one cap at any age, unless a grant opens another.

**Test.** Five tests at the end of `NightsTest`, whose eight late cases failed first.

**The same mistake elsewhere.** A night that came too soon had the rest of one account and later a whole new one, 190 records under a cap of 100. A make-up also had the night's points anew. Counting the night only within 24 hours would have missed a make-up after 25.

A member's list without `per-bank` also took the place of the night's own question, which then had only the allowance. It no longer belongs to the night.

**Cost.** One more count of ids while a night runs, about 90 bytes a record. A night that has spent its cap needs a grant to be made up.
