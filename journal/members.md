# Members in the ledger

## The problem

Banks came from the coordinators' config files and were only ever added, so one resignation ended all lists. Trust came
from a file that `setup renew` rewrote.

## Decisions

None of the alternatives was built.

- **A run that loses a bank ends as incomplete.** Going on without it would give a list for other banks than its
  snapshot names, and saved scores would hold the leaver's neighbors.
- **A newcomer is fed only what covers it.** Earlier lists name other banks' records. It then can't work out the standing
  question from the runs that it has, so the ledger publishes that with the history. Only commands of the new format
  do: an old one that raised the revision on replay would part the ledger from the banks' copies.
- **A removed bank's authority still passes the handshake,** and its hello is refused. Otherwise it could not tell
  removal from a bad certificate, and would neither release its snapshots nor report itself ready.
- **An unknown authority fails the handshake,** so strangers reach no message parser. The first guess was that the bank
  would see the alert `certificate_unknown`. With the native TLS library it sees `INTERNAL_ERROR`, and was told that it
  could reach no coordinator. Any alert now counts as distrust.
