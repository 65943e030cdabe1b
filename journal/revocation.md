# Revoking keys and rotating authorities

## The problem

After a renewal the old key still deleted a record. A renewal needed a restart of each machine, and could not begin once
certificates had expired, since a process refused to start with one and its peers were not ready without it.

## Who may revoke

| Option | Verdict |
|---|---|
| A call that any administrator's key may make | Not built. A stolen key could revoke its owner, and another site would have to believe the gateway that is being revoked |
| X.509 revocation lists | Not built. They need each serial number, and a renewal had overwritten the old certificates. Each list also replaces the last, so a folder restored from a backup would undo revocations |
| Notes signed by the authority, only ever added | Built |

A note revokes one serial number, or all of a name's certificates that start before a time. It proves itself, so it can
travel by any route: the site's Raft group holds it, the command hands it to every running machine, nodes ask the
members, and the link carries the notes about machines. Notes about people stay in the bank, so the administrator's folder keeps
a copy too, and offers it with each command to a group that has lost its data.

## Rotation

Announcing a new authority before using it fails for a bank that is away meanwhile: it could never connect to hear the
news. Instead the old authority signs the new one, and each certificate carries that chain. Peers need to know nothing,
and rotation is a renewal. A last note retires the old authority. curl verified a rotated gateway's HTTPS with the old
authority's certificate and with the new one's.

Notes take effect in order, so a retired authority's later notes are void. A thief who has the authority's key and
moves first can retire the owner. No rule can tell the two apart, so that case ends in editing `authorities.pem`.

## What went wrong on the way

- Closing a revoked peer's channel did nothing to an open link: gRPC turned it into a graceful shutdown, which waits for
  streams. The socket is now closed from a handler beneath gRPC.
- A refused handshake can't say why. A key of a retired authority got `TLSV1_ALERT_INTERNAL_ERROR` after 32 s of retries.
  Commands whose certificates the site once signed now finish the handshake, and each call is refused with the reason.
- After a renewal, `status` went on warning. The likely cause was a following coordinator that remembered a gateway's old
  certificate. Status now takes each holder's newest. A sighting of a server then counted for ten minutes, and a gateway's
  metric still showed two followers' replaced certificates. It now counts for 30 s.
- On a busy HTTPS port the gateway gave no reason, because Helidon logs the failure and returns. It now checks, and
  keeps trying.

Expiry alone breaks no open connection between servers, so a missed date degrades a site and doesn't stop it at once.

A site's renewal at first gave new keys to revoked machines too, which the documented copy loop would have delivered. It now
skips each key that the folder's own copy of the revocations covers, so it still needs no running cluster. `--name` remains
the way back in: a stolen key and a retired machine are revoked alike, and only the administrator can tell them apart.
