# Settings in a JDBC address overruled `--jdbc-tls verify`

**Found by** the loaders tester, a model.

**Showed as** a login sent in the clear, and rows stored from a server that was not verified.

**Cause** The drivers put the address above the loader's properties. `AddressTls` saw neither a host's own
settings nor those that replace the check, and the connection was examined only after the login.

**Fix** `AddressTls.overruling` names such a setting, and it is refused before any connection.

**Test** `MariaDbTest.aHostsOwnTlsModeIsRefusedBeforeTheLogin` and
`PostgresTest.anAddressCannotOverruleTheCheckOfTheCertificate`. Both failed before the fix.

**Cost** An address with its own `sslfactory` needs `--jdbc-tls encrypt`.
