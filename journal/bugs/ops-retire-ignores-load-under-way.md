# A load was acknowledged only on retired machines

**Found by** the ops tester, a model.

**Showed as:** Three machines were retired during a load and switched off after it, and its records
had no copy left.

**Cause:** A loader keeps its layout for 10 s, and the commit didn't compare layouts.

**Fix:** A commit names the layout under which its pieces were confirmed. After a retirement it is
turned back, and two machines that stay fetch and confirm the pieces first. Undos do the same, and a
retirement ends the compactions under way; those two have no test of their own.

The first version kept a backup's last retirement beside the restored bank's new layout, so that
every load was turned back for ever. `CatalogRestoreTest` now covers that.

**Test:** `LateCommandTest.aLoadIsNotAcknowledgedOnMachinesThatWereRetiredMeanwhile`. Written with
the fix, and seen to fail with it switched off.

**Cost:** One more review for such a load.
