# Repeating a watermark load erased its rejected rows

**Found by** the loaders tester, a model.

**Showed as** an empty rejects file after the repeat of a load that had died after its commit. The watermark
had passed the rows, so they were nowhere.

**Cause** `RejectsFile` truncated its file before reading, and never synced it.

**Fix** It writes a `DraftFile`, which is synced and takes its name before the commit. An earlier file is
first renamed, unless the new one starts with all that it held. Appending was ruled out: a repeat would list
ids twice, and the mended file could not be loaded.

**Test** `RejectsFileTest.aLaterLoadLosesNoRejectedRow`. It failed before the fix.

**Cost** Two syncs. The file's folder must be writable, and a killed loader leaves a hidden draft there.
