# A ledger that was put back forgot an admission unnoticed

**Found by** the restores tester, a model.

**Showed as** lists without the admitted bank, and a backup that replaced the only one that had it.

**Cause** Admissions and most other settings raised no revision, and banks and backups compared only revisions and their authors.

**Fix** Every change of settings raises the revision, so a bank that has copied it stops the older ledger. The backup is protected by its stamp: see `operator-backup-replaced-after-put-back`.

**Test** `SettingsTest.anAdmissionRaisesTheRevision`. It failed before the fix.

**Cost** A page to each bank for each change. Ledger format 4.
