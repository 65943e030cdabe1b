# A dry run passed what the load refuses

**Found by** the tester of clients, a model.

**Showed as** Other rows under a used `--key` passed `--dry-run`. A load that would strip records drew only a warning there.

**Cause** The rows are compared inside a `Load`, and beginning one tells the catalog of a repeat, to which a pending undo gives way. The nodes checked stripping on the load's pieces, and a dry run writes none.

**Fix** `BankClient.recall` makes that `Load` from the stored receipt, without a command. `StripCheck` looks the rows' ids up.

**Tests** `DryRunTest` and `StrippingTest.aDryRunRefusesTheSame`, which failed before the fix.

**Cost** A dry run whose rows lack a time or an attribute sends their ids to the nodes.
