import { useState } from 'react';
import { call } from '../api/client';
import { useAction } from '../api/queries';
import { keyedChange } from '../api/requestKey';
import { me, session } from '../api/session';
import { store } from '../api/store';
import type { Role, Schemas } from '../api/types';
import { capital } from '../ui/format';
import { Failure, Field, Form, numberIn, WholeNumber } from '../ui/forms';
import { reveal } from '../ui/hooks';
import { Card, Id, Typed } from '../ui/parts';

const ROLES: Role[] = ['analyst', 'loader', 'operator', 'auditor'];

/** A secret can't be shown again, so it stays, in memory only, until the issuer says that she has it. */
const secrets = store<Schemas['NewToken'][]>([]);

const issuing = keyedChange('token');

export function Issuer() {
  const shown = secrets.use();
  const [holder, setHolder] = useState('');
  const roles = ROLES.filter((role) => me().may(role === 'auditor' ? role : 'operator'));
  const issue = useAction(async (data: FormData) => {
    const body = {
      name: String(data.get('holder')),
      roles: data.getAll('role') as Role[],
      expiresInDays: numberIn(data, 'days'),
    };
    const { token } = session.get();
    const { result: issued } = await issuing.once(body, (key) => call('POST /v1/tokens', { query: { key }, body }));
    if (session.get().token === token) secrets.set([...secrets.get(), issued]);
    // The answer can come between the two halves of a double click.
    setHolder('');
  }, 'GET /v1/tokens');
  return (
    <Card title="Issue a token" id="issuer">
      <Form onSubmit={issue.run}>
        <Field label="Holder">
          <input
            id="holder"
            name="holder"
            required
            autoComplete="off"
            value={holder}
            onChange={(event) => setHolder(event.target.value)}
          />
        </Field>
        <fieldset>
          <legend>Roles</legend>
          {roles.map((role) => (
            <label key={role} className="check">
              <input type="checkbox" name="role" value={role} defaultChecked={role === roles[0]} /> {capital(role)}
            </label>
          ))}
        </fieldset>
        <Field label="Expires in days">
          <WholeNumber id="days" name="days" placeholder="Never" />
        </Field>
        <button type="submit" id="issue-token" className="primary" aria-busy={issue.isPending}>
          Issue
        </button>
      </Form>
      <Failure text={issue.error?.message} />
      {shown.map((issued) => (
        <p key={issued.account.id} className="notice good" role="status" ref={reveal}>
          Hand this to <Typed>{issued.account.name}</Typed> now. It is not stored, and can’t be shown again.
          <span className="secret">
            <Id>{issued.token}</Id>
          </span>
          <button type="button" onClick={() => navigator.clipboard.writeText(issued.token)}>
            Copy
          </button>{' '}
          <button type="button" onClick={() => secrets.set(shown.filter((each) => each !== issued))}>
            Done
          </button>
        </p>
      ))}
    </Card>
  );
}
