# A bank that joined with a later schema stopped that schema's repeat

**Found by** the tools tester, a model.

**Showed as** a version that waited for a bank's agreement, while the bank was refused for its schema. It took a ledger restored to before the change and the bank's admission, both repeated in the manual's order.

**Cause** A bank could link only if its founding schema had been in force, and a version comes into force only with every member's word.

**Fix** A bank that has been linked before may also link with the announced version. A new one may not: until its first status arrives it would take its own schema for version 1.
A first attempt to show this passed, because `aloof local add-bank` founds a bank with version 1.

**Test** `SchemaChangeTest.aBankThatJoinedWithAForgottenVersionAgreesToItAgain`, which failed before the fix.

**Cost** None.
