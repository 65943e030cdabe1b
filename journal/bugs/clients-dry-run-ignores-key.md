# A dry run ignores its key

Open.

**Found by** the tester of clients, a model.

**Showed as** Other rows under a used `--key` pass `--dry-run`, and the load then refuses them. Nothing is lost.

**Cause** `Loader` does not look the key up in a dry run.

**Fix** None yet. The rows are compared inside a `Load`, and beginning one tells the catalog of a repeat, to which a pending undo gives way. A dry run must not do that.

**Test** `DryRunTest`, which is expected to fail.

**Cost** None.
