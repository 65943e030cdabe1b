# A manifest in JSON missed a file that had a namesake

**Found by** the tester who chased leads, a model.

**Showed as** With `part-0.csv` and `late/part-0.csv` listed and `late` missing, the folder loaded.

**Cause** Any end of a path counts as found, and only plain lists were checked for two entries that are one file.

**Fix** The check is where every entry is added. It goes by field or JSON key, since one entry may give both a name and a path.

**Test** Four new cases of `ManifestsTest.aFileOfAnyNameIsMissed`, which failed before the fix.

**Cost** None.
