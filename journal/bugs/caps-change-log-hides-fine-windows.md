# The policy's text hides two settings

**Found by** the tester of limits, a model.

**Showed as** "the same values" in `aloof policy --changes` after `--fine-windows true`.

**Cause.** The text had its own list of settings, which lacked `fine-windows` and `spare-night`.

**Fix.** It is made from the fields of `Policy`.

**Test.** `PolicyApiTest` sets both and reads the text and the log. It was written after the fix.

**Cost.** None.
