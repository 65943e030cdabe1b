# The simulation could not show a lost acknowledgement, a late command or a wrong clock

**Found by** the review of the tests, a model.

**Showed as** thousands of passing seeds beside bugs of all three kinds.

**Cause.** A bank was lost, or a drill begun, only after a calm minute. Requests were at most 30 s late, and nothing checked what they
overruled. Clocks were off by 20 s, where the manual allows a day.

**Fix.** Loaders wait for the ledger's confirmation, and in half of the cases the bank is lost in mid-storm, often while it is cut off.
Commands arrive up to 90 s after their call failed, and `Senders` checks what they take effect over. One clock a storm is off by up to a day.

Three things are left out on purpose. A bank isn't lost while it holds loads from before its joining that the ledger has not confirmed, since
nobody can know of those. A drill's machines reach the coordinators only once they are restored, since until then they look like the
emptied bank. And a copy of the live folders starts only in a calm, since it may rightly take the link of a bank that is away, and
the books follow one copy. `FenceTest` arranges such cases.

**Test.** `MissingGuardsTest` takes out five guards, one at a time, and the seeds fail without each.
The first was caught by luck, and after an unrelated change by none of 2,000 seeds: a bank that was put back nearly always lacked an older load too, which gave it away.
Now it often goes back to the start of its cut, and 7 of 300 seeds fail without that guard.

**Cost.** About 100 s on eight cores in the long tests.
