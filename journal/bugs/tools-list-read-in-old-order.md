# A bank that has missed a change of schema reads lists in the old order

**Found by** the tools tester, a model.

**Showed as** an acknowledged load with two features swapped, and a wrong list. The bank had been emptied, or was no member
during the change, or the ledger had been restored from before it.

**Cause.** A list column has no names, and the loader took the order from the bank's own catalog. Named columns are safe, since
pieces store their names.

**Fix.** Before it reads a list, the loader has the leading gateway compare its order with the ledger's (`ListOrder`). Checking at the
acknowledgement would be too late: the rows are stored by then, and a repeat would confirm them. A restored ledger confirms no order
until its operator has resumed it.

The first fix compared only the features in force. A bank that had missed an announcement's replacement could still swap the new ones,
so these are now compared too.

**Test.** `ListOrderTest`. It fails without the comparison, and `newFeaturesAreConfirmedOnlyInTheAnnouncedOrder` fails with the first fix.

**Cost.** A load with a list column needs the link to begin, and makes one request to the ledger. A bank that has left can't load lists until it is back.
