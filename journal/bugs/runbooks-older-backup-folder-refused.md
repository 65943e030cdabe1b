# An older backup's folder is refused after a restore

**Found by** the runbooks' tester, a model.

**Showed as** exit 2 and a false warning of loss, for a backup into a folder that was older than the restored one.

**Cause.** Across a restore, only the very backup that was restored counted as an ancestor.

**Fix.** A backup's stamp proves descent, also across a restore. The old rule holds only for backups without stamps.

**Test.** `SiteStateTest.aRestoredSiteGrewOutOfEachBackupUpToTheRestoredOne`, which failed first.

**Cost.** None.
