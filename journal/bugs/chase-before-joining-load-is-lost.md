# A member's load under `--before-joining` is lost

**Found by** the tester of known leads, a model.

**Showed as** a list without a load that had ended well. A job had kept the option from its first day, and loaded into its bank's emptied machines while the link was down. The bank was then restored.

**Cause.** A member accepted the option in silence, so jobs kept it. Emptied machines can't tell that they were a member's.

**Fix.** The word is judged before anything is stored (`BeforeJoining`). A linked bank refuses it. A loader's folder notes its first confirmed load under `joined/`, and from then on the word counts only at a bank that has heard of its removal.

**Test.** `UnlinkedLoadTest.aBankThatHasMetNoLedgerLoadsOnTheWordOfALoaderThatHasMetNone`, which was not run on the old code. `Routine` gave the option with every load, and now gives it only before its bank joins.

**Left:** a new or read-only folder that first gives the option at emptied, unlinked machines is believed. Nothing there knows better.

**Cost.** A member's job that still has the option stops with exit 2.
