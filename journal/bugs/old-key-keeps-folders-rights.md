# An old key keeps the folder's rights

Open, and without a test. The tester of the fixes to guards and restores, a model, showed it at b4b4ecfe.

Kind: security (api-backup-key-revokes-any-token stays open for a key from 0.5.0). Rare: that key was named aloof-backup, which 0.5.0 allowed.

Steps: with 0.5.0 (ALOOF_OLD), `setup key --role backup --name aloof-backup`. Upgrade. `token resume --cluster job --revoke Eve`.

Expected: a refusal. An upgrade step that replaces such keys would also do, and this check would then have to follow it.

Got: exit 0, and the token gets 401.

Cause: rpc/Caller.java:35 tells the folder's keys by name, and only new keys are refused those names. The changelog says nothing of it.

The control names the key nightly-backup.

Showed in 2 of 2 tries on build2 (b4b4ecfe). The control passed.
