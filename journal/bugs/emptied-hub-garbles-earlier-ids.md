# An emptied hub garbles earlier ids

Open, and without a test. The tester of the fixes to guards and restores, a model, showed it at b4b4ecfe.

Kind: wrong (analysts get ids that no record ever had, for good). Rare: the hub and a bank with pseudonyms and no backup are lost together, and all machines start before the ledger's restore.

Steps: `pseudonyms --on`, load, run, and back up the ledger. Start all machines empty. `pseudonyms --on`. Restore the ledger, reload, accept the loss, and GET /v1/results/1.

Expected: the ids that other sites see.

Got: the old pseudonyms, decrypted with the new key.

Cause: gateway/Uplink.java:428 dates the key only if the bank was never admitted. The empty ledger has admitted it, and the new `start_over` forgets the history but not that.

By reading, a rebuild without that bank does the same, since ledger/Rebuild.java (progress) gives it no mark to lack.

The control makes the key before any link.

Showed in 2 of 2 tries on build2 (b4b4ecfe). The control passed.
