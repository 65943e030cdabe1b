# Given-out keys reach further than the manual says

Open, and without a test. The tester of the fixes to guards and restores, a model, showed it at b4b4ecfe.

Kind: roles reach too far, as in chase-loader-key-reads-own-list. Plain use. roles.txt admits both calls, so the manual may be what is wrong.

Steps: `results --run 1 --bank north` with a given-out auditor's key. `banks --add other.crt --replace` with a given-out operator's key, and an authority that its holder has just made.

Expected: refusals. api.md gives lists only to analysts' tokens.

Got: exit 0 twice. The auditor reads the bank's own list, and the operator's key replaces north's authority, which puts north AWAY.

Cause: gateway/OwnListStore.java:46 has `ownOnly` only for CLIENT, and consortium.Desk admits any operator's key to changes of members.

The control only reads the policy with the auditor's key.

Showed in 2 of 2 tries on build2 (b4b4ecfe). The control passed.
