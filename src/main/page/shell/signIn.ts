import { call } from '../api/client';
import { beginSession, forgetPerson, session } from '../api/session';
import { store } from '../api/store';

const redirectUri = `${location.origin}/`;

/** Kept while the browser is at the provider. */
const begun = store<{ state: string; verifier: string; hash: string } | null>(null, 'begun');

/** The sign-in under way, or why the last one failed. */
export const attempt = store<{ busy?: boolean; error?: string }>({});

async function attempting(work: () => Promise<void>) {
  attempt.set({ busy: true });
  try {
    await work();
    attempt.set({});
  } catch (error) {
    attempt.set({ error: (error as Error).message });
  }
}

export const signInWithToken = (token: string) =>
  attempting(async () => beginSession(token, await call('POST /v1/login', { body: { token } })));

export const goToProvider = () =>
  attempting(async () => {
    const { challenge } = await call('GET /v1/login', { query: { redirectUri } });
    if (!challenge) throw new Error('This bank has no provider. Sign in with a token.');
    begun.set({ state: challenge.state, verifier: challenge.verifier, hash: location.hash });
    location.assign(challenge.url);
  });

async function returnFromProvider(answer: URLSearchParams) {
  const before = begun.get();
  begun.set(null);
  history.replaceState(null, '', `/${before?.hash ?? ''}`);
  if (answer.get('state') !== before?.state)
    throw new Error('This sign-in did not begin in this tab. Please sign in again.');
  const code = answer.get('code');
  if (!code) throw new Error(`The provider refused: ${answer.get('error_description') ?? answer.get('error')}.`);
  const identity = await call('POST /v1/login', { body: { grant: { code, verifier: before.verifier, redirectUri } } });
  beginSession(identity.token ?? '', identity);
}

/** Signs in by what the address holds, and takes that out of the address. */
export function takeLoginLink(address: string) {
  const token = new URL(address).hash.match(/^#token=([\w-]+)$/)?.[1];
  const answer = new URLSearchParams(location.search);
  if (token) {
    history.replaceState(null, '', '/');
    // Her drafts stay until it is known whose link this is.
    session.set({ identity: session.get().identity });
    void signInWithToken(token);
  } else if (answer.has('state')) {
    void attempting(() => returnFromProvider(answer));
  }
}

export async function signOut() {
  const ending = call('POST /v1/logout', {});
  const provided = session.get().identity?.account.subject;
  forgetPerson();
  await ending.catch(() => {
    if (provided)
      attempt.set({ error: 'This tab is signed out, but the gateway did not confirm the end of the session.' });
  });
}
