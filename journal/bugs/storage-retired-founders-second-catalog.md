# Retired first machines founded a second catalog

**Found by** the storage tester, a model.

**Showed as** a bank that was `CLOSED` to its commands, or counted 0 records, after its first three machines were retired, emptied and started.

**Cause.** They knew only each other, the members told no retired machine of the seating, and a command took the first answer.

**Fix.** Members also tell retired machines that are silent. A group without records has no founding, so it gives way. A command doesn't take an answer that knows less than its folder.
The three may still begin an empty catalog in the moment before they are told. It acknowledges no load, since it gets no link beside the live one.

**Test.** `FoundingTest.emptiedFirstMachinesGiveWayToTheBank` has the rule. Only the script covers the telling.

**Cost.** Members go on calling a retired machine's address each second.
