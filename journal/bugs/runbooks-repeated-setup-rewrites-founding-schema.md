# A repeated setup rewrites the founding schema

The tester of runbooks, a model, put an edited `schema.json` in force, and later repeated `aloof setup site` as the manual allows. The command exited with 0,
and the node never came up again: its config's schema differed from the one that the bank was founded with.

The repeat overwrote that schema in every config. It is now refused if it names another one, and `--refound` is for a site that has never been started.
The review would keep the old schema and say so. We refuse instead, since the folder can't tell a running site from one whose operator is mending a mistake, and a note would be missed there.

Test: `SetupCommandTest.aRepeatReplacesTheFoundingSchemaOnlyIfToldTo`. A script that repeats the command with a changed schema file must drop `--schema`.
