# Output to a full disk is cut short with exit 0

**Found by** the clients tester, a model.

**Showed as** `aloof disclosures > FILE` wrote 4 KiB of 88, and exited with 0.

**Cause** `System.out` swallows write errors, and nobody asked it.

**Fix** `Main` checks it after every command, says that the output is cut short, and exits with 1.

**Test** `LauncherTest.aCommandWhoseOutputCannotBeWrittenFails` failed before the fix. The tester's script passes.

**Cost** A reader that closes the pipe early, such as `head`, also causes the message and exit 1.
