# A background loop that threw was never started again

**Found by** reading, and shown in a test of the scheduler.

**Showed as** one line in the log. A coordinator would never lead again, or a gateway never link, while both went on voting.

**Cause.** `ThreadScheduler.start` logs a failure and ends the task, and the loops catch only what they expect.

**Fix.** Loops that last as long as a process or its seat are started with `Scheduler.keep`, which begins them again after a second. The simulation doesn't, so that it still reports the failure.

**Test.** `ThreadSchedulerTest.aLoopThatFailsIsBegunAgain`.
It fails without the restart.

**Cost.** None.
