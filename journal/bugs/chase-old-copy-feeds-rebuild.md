# A bank's replaced machines feed a rebuild

**Found by** the tester of known leads, a model.

**Showed as** a list over 200 of 201 records. Only a bank's old machines dialed during `restore --from-banks`, and became its live copy.

**Cause.** Only the lost ledger knew which copy was live, so the rebuild believed the hello.

**Fix.** The status that every bank copies names each member's live copy, and those that are shut out. The rebuild takes both from the newest status, and stops if it has read a replaced copy.

**Test.** `LostHubTest.replacedMachinesAloneFeedNoRebuild`, which failed first.

**Left:** if no bank that is read has heard of the take-over, as in a consortium of one, nothing can show it. Nor can a history that no ledger of 0.6.0 has written to.

**Cost.** Every bank learns the random ids of the others' copies, and so how often each was replaced.
