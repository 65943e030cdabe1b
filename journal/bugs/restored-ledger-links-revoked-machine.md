# A restored ledger links a revoked machine

Open, and without a test. The tester of the fixes to guards and restores, a model, showed it at b4b4ecfe.

Kind: security (a revoked machine links as the bank, and a revoked loader's key gets a load acknowledged). The kind of runbooks-ledger-restore-revives-operator-key. Rare: a take-over and a revocation since the ledger's backup, and the old machine still runs.

Steps: back up the ledger. Move north with new keys, take over, and revoke the old machine's certificate and its loader's key (both confirmed). Restore the ledger. The true north runs and dials throughout. Over ten seconds later, before step 3, the old machine dials.

Expected: it is refused, since north holds the signed revocation.

Got: it links (BEHIND, so no list commits), and the revoked key's load exits with 0. Step 3, `banks --take-over north`, is then refused, with the advice to copy from the revoked machine, or to use `--give-up`.

Cause: gateway/Uplink.java:582 sends only the consortium's notes with a hello. A bank sends its own only after a welcome, which a waiting copy never gets.

The control backs the ledger up after the revocation.

Showed in 2 of 2 tries on build2 (b4b4ecfe). The control passed.
