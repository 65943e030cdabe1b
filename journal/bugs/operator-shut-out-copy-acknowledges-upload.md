# A copy that was shut out during an upload acknowledged it

**Found by** the operator tester, a model.

**Showed as** status 200 for an upload that began before a takeover and ended after it, and a list without its record.

**Cause.** The API asked once, before the upload, whether the copy was closed. The upload's loader uses the gateway's key, which passes the guard.

**Fix.** Uploads and undos over HTTP are confirmed as in [operator-K3-unreported-load-vanishes](operator-K3-unreported-load-vanishes.md), and a copy that is shut out has no link to confirm them with.

**Test.** `UnlinkedLoadTest`.

**Cost.** None beyond that fix.
