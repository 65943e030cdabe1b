# A load that died under 0.5.0 is not resumed after the upgrade

Open. **Found by** a model, by reading.

**Shows as** a repeat that sends all its pieces again. The dead load's copy stays for its day, or until `aloof loads --abort`. Nothing is lost or stored twice.

**Cause** Pieces of format 3 have other names, so the repeat finds none of the old ones. Without `--key` it is also a new load beside the dead one, since its kept key is found by the load's options, and those have new fields.

**Why it stays** It happens once, and ending unfinished loads unasked would end running ones too. The upgrade's steps end them, and `compact --end-undo` names them.

**Test** `EarlierKeptKeyTest.alsoOneThatTheReleaseBeforeHasLeft` is expected to fail. It leaves a key under the options as release 0.5.0 printed them, and the load draws another. The pieces' names have no test, which would need a bank that 0.5.0 left in mid-load.
