# An old folder may still load before joining

Open, and without a test. The tester of the fixes to guards and restores, a model, showed it at b4b4ecfe.

Kind: loss (chase-before-joining-load-is-lost stays open for a folder from 0.5.0). Rare: the bank is emptied and unlinked at the folder's first load after the upgrade.

Steps: have loads confirmed under 0.5.0 (ALOOF_OLD), and back up. Upgrade, and start the node empty while the hub is down. `ingest --before-joining`. Restore the bank, take over, and run.

Expected: nothing is stored.

Got: exit 0 with a usual receipt. The take-over says `linked`, and a list commits over 100 of 101 records, without the top outlier.

Cause: cli/common/ConfirmOption.java:22 asks only for `joined/BANK`, which 0.5.0 never wrote and the upgrade doesn't make. By reading, a read-only folder never gets it either.

The control has one load confirmed after the upgrade.

Showed in 2 of 2 tries on build2 (b4b4ecfe). The control passed.
