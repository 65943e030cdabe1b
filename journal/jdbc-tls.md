# TLS to a database

## The problem

`jdbc:mysql://HOST/cards?ssl=true` sent the login and the rows in the clear. The loader dropped its default whenever the address
held a word that looked like a TLS setting, and each driver silently ignores the others' spellings. The server's `Ssl_cipher` was empty.

## Options

| Option | Against it |
|---|---|
| A list of the spellings that each driver honors | It goes stale with each driver's release, and says nothing about a driver given with `--jdbc-driver` |
| Ask the server (`pg_stat_ssl`, `Ssl_cipher`) | Only two dialects. Behind a connection pool it answers for the pool's connection, wrongly in either direction |
| A socket factory of our own | Each driver has another interface for it, or none |
| The JDK's `jdk.SocketWrite` and `jdk.TLSHandshake` events, recorded while the driver connects | Chosen. It needs a temporary file, and sees the login only after it has gone |

Only the last was built. Because it comes after the login, it is the second line. The first is that the included drivers never see
the address's TLS words: the loader reads them in any spelling, takes a word that it doesn't know for the strictest mode, and sets the
driver's one real option. A per-host `(sslMode=disable)` gets past that, and the test shows the events catching it.

The events don't show whether a certificate was verified, nor a driver with native sockets, nor one that encrypts only its login.
