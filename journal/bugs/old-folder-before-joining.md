# An old folder may still load before joining

**Found by** the tester of the fixes to guards and restores, a model.

**Showed as** a load that was acknowledged by a member's emptied machines, and lost in their restore. The job had always given `--before-joining`, from a folder of 0.5.0.

**Cause.** The folder was marked once it had had a load confirmed, so one that could not have been marked passed for new.

**Fix.** The mark is turned round. A bank's first setup writes `BANK.unjoined`, a key's new folder inherits it, and the first confirmed load removes it. A folder without it, or a read-only one, counts as a member's.

**Test.** `UnlinkedLoadTest.aBankThatHasMetNoLedgerLoadsOnTheWordOfALoaderThatHasMetNone` has a folder with only the files of an earlier release. It failed first.

**Cost.** A bank that an earlier release set up, and that has yet to join, loads only once it is linked.
