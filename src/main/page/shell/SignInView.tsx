import { useState } from 'react';
import { useApi } from '../api/queries';
import { session } from '../api/session';
import { Failure, Field, Form } from '../ui/forms';
import { useTitle } from '../ui/hooks';
import { attempt, goToProvider, signInWithToken } from './signIn';

export function SignInView() {
  useTitle('Sign in');
  const provider = useApi('GET /v1/login', {}, { every: false }).data?.provider;
  const { busy, error } = attempt.use();
  const { ended } = session.use();
  const [token, setToken] = useState('');
  return (
    <main>
      <section className="card sign-in" id="sign-in" aria-busy={busy}>
        <h1>Sign in</h1>
        {ended && !error && <p className="notice warn">{ended}</p>}
        {provider && (
          <button type="button" id="provider" className="primary" disabled={busy} onClick={goToProvider}>
            Sign in with {provider}
          </button>
        )}
        <p className="hint">{provider ? 'Or use' : 'Use'} a personal token from your bank’s operator.</p>
        <Form onSubmit={() => busy || signInWithToken(token.trim())}>
          <Field label="Token" wide>
            <input
              id="token"
              type="password"
              required
              autoComplete="current-password"
              value={token}
              onChange={(event) => setToken(event.target.value)}
            />
          </Field>
          <button type="submit" className={provider ? undefined : 'primary'}>
            Sign in
          </button>
        </Form>
        <Failure text={error} />
      </section>
    </main>
  );
}
