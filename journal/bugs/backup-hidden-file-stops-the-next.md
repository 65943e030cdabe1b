# A hidden file stopped the next backup

**Found by** a tester, a model, once.

**Showed as** exit 2, which named the backup's own `pieces` as a foreign file.

**Cause.** That folder could hold only a backup's own names.

**Fix.** Hidden files, as NFS and file managers leave them, are passed over. A backup neither reads nor deletes them.

**Test:** `BackupWriterTest.hiddenFilesAmongThePiecesStopNoBackup`.
