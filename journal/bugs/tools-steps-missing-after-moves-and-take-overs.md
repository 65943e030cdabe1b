# The manual lacked three steps around a ledger's restore

**Found by** the tools tester, a model.

**Showed as** emptied coordinators that formed no group after `coordinators --move`; a backup key that reached nobody once all three had moved; and a bank that had taken over after the ledger's backup, was closed by the restore, and stayed closed after its removal.

**Cause** Emptied machines know only their configs, and a folder that was idle during all three moves knows no address that answers. A restored ledger can't tell the copy that took over from a drill, and no more so once the bank has left.

**Fix** The behavior stays, since each has nothing else to go by. The manual now says to copy the configs, to repeat `setup key`, and to repeat `--take-over` before `--remove`.

**Test** None in the suite. On real processes a key that was used between the moves followed them, and each of the steps led out, with every record in the next list.

**Cost** None.
