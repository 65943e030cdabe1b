# The command's dated report had formulas

**Found by** the limits tester, a model.

**Showed as** the id `=1+2` unguarded in the CSV that the manual tells auditors to save.

**Cause** The command always wrote the form for programs.

**Fix** It writes the API's guarded form, and `--plain` the other. A cursor gets no apostrophe in either, so it can be given back as it is.

**Test** `PolicyApiTest.theReportSaysWhatLeftForWhomAndWhoseIdsAndACursorGoesOn` compares both forms with the API's.

**Cost** Programs that read the command's CSV need `--plain`.
