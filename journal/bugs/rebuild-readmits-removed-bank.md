# A rebuild readmits a removed bank

Open, and without a test. The tester of the fixes to guards and restores, a model, showed it at b4b4ecfe.

Kind: promise (a removed bank is a member again, and takes part in runs). It takes a slip in step 2 of "A lost hub".

Steps: add west, remove west, and run. Lose the hub. Repeat the `--add` and miss the `--remove`. Rebuild, resume, and run.

Expected: a refusal or a warning that names west. North's copy shows that west was a member and has left.

Got: exit 0 with only the usual list of members. West links, and a list commits with its records.

Cause: ledger/Rebuild.java:147 skips the comparison for any bank with `by_operator`. By reading, a missed second `--add` drops a member as silently.

The control repeats the removal too.

Showed in 2 of 2 tries on build2 (b4b4ecfe). The control passed.
