# The wire: whom to believe, and when a peer is down

## Trust

A bank must keep its own keys, and no other party may be able to read its partitions.

| Option | Verdict |
|---|---|
| One consortium authority signs every certificate | Not built. Its holder could issue itself a node certificate of any bank |
| A consortium root signs one intermediate for each bank | Not built. The root could sign a second intermediate for the same bank |
| One self-signed authority for each site, and no root | Built |

With the last, an ordinary trust store is not enough: a coordinator trusts all banks' authorities,
and would accept one bank's signature on another's name. `PeerTrust` reads the bank from the
certificate and validates against that bank's authority alone. It also takes a rule for who is
admitted. So a node's ordinary calls can't complete a handshake with anything outside its bank,
whatever address they are given.

Host names are not checked between processes: the certificate already says who the peer is, and
relays and renumbered machines keep working. The price is that one of a bank's nodes could answer
at another's address.

## Counting bytes

Cross-site bytes must be counted at the sockets. gRPC's tracers see messages, but not TLS, framing
or handshakes. A Netty handler placed first in each socket's pipeline sees everything, and a test
requires its counts at both ends to equal those of a TCP relay in between, to the byte. Each
cross-site stream has a connection of its own, so the socket's count is the stream's.

## Noticing silence

A lost machine may add at most 10 s to a run, so a silent peer must be noticed in about 5 s.

- gRPC's client keepalive can't be set below 10 s.
- A ping as an ordinary call was not built. It would wait for a handler thread on a busy core.
- An HTTP/2 PING of our own was not built, because gRPC tracks every PING and warns about others.
- An empty SETTINGS frame must be acknowledged, by the socket thread itself. This was built.

The first version probed only when it had heard nothing. On a slow line the sender's probe waits
behind its own data, so the receiving end now also speaks once a second. That fix failed its test
(450 kB at 60 kB/s was cut off after 5 s): TLS writes an empty buffer at each flush, which counted as
speaking.

Silence is counted in ticks of the local event loop, so a process that wakes from a pause doesn't
condemn all its peers. Idle connections aren't probed, since a bank of 60 has 3,540 of them.

## A fast path that was removed

gRPC copies a large message three times while parsing. A marshaller that read it into one array, with
its bytes fields pointing into that array, took 4.5 CPU-seconds for each GiB of 8 MiB messages in
place of 4.7 (both ends in one JVM, on a busy machine), and 5.6 in place of 9.0 at 60 MiB.

Then a node held 887 MB of live byte arrays after loading 5 million records. Something small that
was kept from each request, most likely the piece's digest, kept the whole request alive. Pieces are
8 MiB, where the gain was 4%, and any handler could make the same mistake, so the marshaller went.
