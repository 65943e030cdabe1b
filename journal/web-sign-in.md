# Signing in, and logging who reads

The options here were reasoned about. Only the chosen ones were built.

## Sessions

| Option | Problem |
|---|---|
| Use the provider's token on every request | Each gateway would depend on the provider's format and lifetimes, and an operator could not end a session |
| A signed session, with a key that the gateways share | One more secret to distribute and rotate, and signing out needs replicated state anyway |
| A session at one gateway | A failover would need a new sign-in, and the drafts' handover a second path |
| The hash of a random secret, in the bank's log | Chosen. One write for each sign-in, and the rest of the server sees a token |

Sessions have a machine of their own, since tokens are kept for ever and 200 people would use up their 10,000 in ten weeks.

The page keeps the state and the PKCE verifier during the visit to the provider, and the nonce is the verifier's hash. So there
is still no cookie, and a stranger can make a gateway store nothing. Both steps are on `/v1/login`, the one path that is open to
strangers. Nimbus's SDK does the protocol.

## The access log

A write for each poll is out of the question, so a view counts once an hour for each reader and list. Even so, waiting for
that write would put Raft in the readers' way just when a list is committed and all open it, and would stop new readers during
an election. Queuing in memory would lose entries with the process. A view is therefore a small file at the gateway before the
answer leaves, and the files go to the log in batches: in a simulated minute, 200 polling readers cost one write. The files are not
synced, so a power cut can lose the last ones. Exports are rare and wait for the commit.

Under a load average above 100, writing the file took over 10 ms in 62 of about 8,000 requests, while runs committed a new list
every few seconds.

The log's volumes of 4,096 entries are bulk files. After 102,405 entries the saved state is under 40 KB. A search reads volumes
from the newest until its page is full, so one that matches nothing reads them all.
