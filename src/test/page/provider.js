// A real OpenID Connect provider on loopback, for SignInTest.
// Arguments: port, certificate, key, client secret, and the redirect addresses.
import { readFileSync } from 'node:fs';
import { createServer } from 'node:https';
import Provider from 'oidc-provider';

const [port, certificate = '', key = '', secret, ...redirects] = process.argv.slice(2);

/** @type {Record<string, {name: string, groups: string[]}>} */
const STAFF = {
  ana: { name: 'Ana Lind', groups: ['staff', 'fraud-team'] },
  olu: { name: 'Olu Ade', groups: ['compliance', 'platform'] },
};

const provider = new Provider(`https://127.0.0.1:${port}`, {
  clients: [{ client_id: 'aloof', client_secret: secret, redirect_uris: redirects }],
  claims: { openid: ['sub'], profile: ['name', 'preferred_username'], groups: ['groups'] },
  pkce: { required: () => true },
  findAccount: (_, login) => ({
    accountId: login,
    claims: () => ({ sub: login, preferred_username: login, ...(STAFF[login] ?? { groups: ['staff'] }) }),
  }),
});

// Its sign-in pages would load a font from the internet.
provider.use(async (context, next) => {
  await next();
  if (typeof context.body === 'string') context.body = context.body.replace(/@import url\([^)]*\);/g, '');
});

createServer({ cert: readFileSync(certificate), key: readFileSync(key) }, provider.callback()).listen(
  Number(port),
  '127.0.0.1',
);

// The test holds the other end, so this process can't outlive it.
process.stdin.on('end', () => process.exit()).resume();
