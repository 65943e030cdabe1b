# A bank of one machine committed nothing for three minutes (open, seen once)

**Found by** `BackupTest.aBankGoesOnFromACurrentBackupAndWaitsAfterAnOlderOne`, on an overloaded machine, just after the [fixes of a put-back](../keys-after-a-put-back.md).

**Showed as** "bank-02-node-01 has no working Raft quorum" at the first load after the second restore and take-over, until the loader gave up. The node still answered calls. Its log was not kept.

**Cause** Unknown. `RatisLog.askLeader` says this without a leader, and also if a command is never applied, so a deadlock of the applying thread would fit.

**Tried** Four more runs passed. A lone member that was paused for 15 s stepped down, and led again within 3 s. The fixes add no lock, but that doesn't rule them out.

**No test** can be expected to fail, since nothing is known to bring it about. `BackupTest` takes the same steps in each run of CI.

**Next time** Run with `-Djunit.jupiter.tempdir.cleanup.mode.default=ON_SUCCESS`, and dump the node's threads while the loader waits.

**Read since** The two listeners that run under the catalog's lock, `Uplink.moved` and `WriteTimer.observe`, take no lock whose holder waits for the catalog.
