# A gateway that alone reaches no coordinator keeps the lead

**Open.** No fix has been tried.

**Found by** the core tester, a model.

**Showed as** runs that end as incomplete, with the whole bank called unreachable.

**Cause.** Only the Raft leader dials, and nothing makes it give up the lead.

**What may fix it.** A leader that has had no answer from any coordinator for a while hands the lead to another member.

**Test.** `LastingCutsTest`, expected to fail.
