# Pseudonyms of a lost key block a new list's export

The tester of [the export's fix](api-export-blanks-values.md), a model, let a bank with long text ids lose its key, reload and run. The new list's export got 503 for good.

The night before's dropped records are fetched too. Their old pseudonyms are too long for ids, which failed the whole fetch. Earlier releases exported blank values then.

The fetch now leaves out ids that the bank can't store, at the cost of one more round through the cipher for each. Only the tester's script shows it, and it has no test yet.
