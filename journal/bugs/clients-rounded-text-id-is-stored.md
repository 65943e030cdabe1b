# R's 1e+05 became another text id

**Found by** the tester of clients, a model.

**Showed as** A correction of the id 100000 added a record.

**Cause** That of [rounded attributes](sources-rounded-attribute-merges-cards.md).

**Fix** The same.

**Test** The same, which checks each spelling as an id too.

**Cost** None more.
