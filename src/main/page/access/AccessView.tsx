import { call } from '../api/client';
import { useAction, useApi } from '../api/queries';
import { me } from '../api/session';
import type { Schemas } from '../api/types';
import { unansweredChanges } from '../api/unanswered';
import { useConnection } from '../shell/connection';
import { useOffset } from '../shell/place';
import { hoursBetween, time } from '../ui/format';
import { Failure } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Card, Chip, Id, Notice, Typed } from '../ui/parts';
import { type Column, Pager, Table } from '../ui/Table';
import { Issuer } from './Issuer';

type Account = Schemas['Account'];

const PAGE = 50;

const HOLDER: Column<Account>[] = [
  ['Holder', ({ name }) => <Typed>{name}</Typed>, 'holder'],
  ['Roles', ({ roles }) => roles.join(', ')],
  ['Id', ({ id }) => <Id>{id}</Id>, 'bank'],
];

export function AccessView() {
  const provider = useApi('GET /v1/login', {}, { every: false }).data?.provider;
  return (
    <div className="view">
      <h1>Who can sign in at {me().bank}</h1>
      <Issuer />
      <Tokens />
      {provider && <Sessions provider={provider} />}
    </div>
  );
}

const revocations = unansweredChanges<string>('revocation', (token) => token);

function Tokens() {
  const { now } = useConnection().status;
  const query = useApi('GET /v1/tokens', {});
  const revoke = useAction(
    (token: string) => revocations.send(token, () => call('DELETE /v1/tokens/{token}', { path: { token } })),
    'GET /v1/tokens',
  );
  const unconfirmed = revocations.use();

  function outcome({ id, revokedAt }: Account) {
    const last = revoke.variables === id;
    if (last && revoke.isPending) return revokedAt && <small> Waiting for the coordinators.</small>;
    return (
      <>
        {last && <Failure text={revoke.error?.message} />}
        {unconfirmed.includes(id) && (
          <Notice tone="warn" title="Not confirmed.">
            {revokedAt ? 'Until the coordinators have it, a restore could bring the token back.' : 'It may still work.'}{' '}
            <button type="button" className="link" onClick={() => revoke.mutate(id)}>
              Repeat
            </button>
          </Notice>
        )}
      </>
    );
  }

  function state({ id, name, roles, expiresAt, revokedAt, revokedBy }: Account) {
    if (revokedAt)
      return (
        <>
          <Chip tone="plain">Revoked</Chip>{' '}
          <small>
            {time(revokedAt)} by <Typed>{revokedBy}</Typed>
          </small>
        </>
      );
    if (expiresAt && hoursBetween(expiresAt, now) >= 0) return <Chip tone="plain">Expired</Chip>;
    return (
      <>
        <Chip tone="good">Valid</Chip>{' '}
        {(me().may('operator') || roles.includes('auditor')) && (
          <button
            type="button"
            id={`revoke-${id}`}
            className="link"
            onClick={() => confirm(`Revoke the token of ${name} for good?`) && revoke.mutate(id)}
          >
            Revoke
          </button>
        )}
      </>
    );
  }

  return (
    <Card title="Tokens" id="tokens">
      <Loaded query={query}>
        {({ tokens }) => (
          <Table
            label="All tokens"
            rows={tokens.toReversed()}
            keyOf={({ id }) => id}
            columns={[
              ...HOLDER,
              [
                'Issued',
                ({ createdAt, createdBy }) =>
                  createdAt ? (
                    <>
                      {time(createdAt)} by <Typed>{createdBy}</Typed>
                    </>
                  ) : (
                    'At set-up'
                  ),
              ],
              ['Expires', ({ expiresAt }) => (expiresAt ? time(expiresAt) : 'Never')],
              [
                'State',
                (token) => (
                  <>
                    {state(token)}
                    {outcome(token)}
                  </>
                ),
              ],
            ]}
          />
        )}
      </Loaded>
    </Card>
  );
}

function Sessions({ provider }: { provider: string }) {
  const [offset, turn] = useOffset();
  const query = useApi('GET /v1/sessions', { query: { offset, limit: PAGE } }, { paged: true });
  const end = useAction(
    (session: string) => call('DELETE /v1/sessions/{session}', { path: { session } }),
    'GET /v1/sessions',
  );
  return (
    <Card title={`Signed in with ${provider}`} id="sessions">
      <Failure text={end.error?.message} />
      <Loaded query={query}>
        {({ sessions }) => (
          <Table
            label="Sessions"
            rows={sessions}
            keyOf={({ id }) => id}
            empty="Nobody."
            columns={[
              ...HOLDER,
              ['Since', ({ createdAt }) => createdAt && time(createdAt)],
              ['Until', ({ expiresAt }) => expiresAt && time(expiresAt)],
              me().may('operator') && [
                'Session',
                ({ id, name }) => (
                  <button
                    type="button"
                    id={`end-${id}`}
                    className="link"
                    onClick={() => confirm(`Sign ${name} out?`) && end.run(id)}
                  >
                    End
                  </button>
                ),
              ],
            ]}
          />
        )}
      </Loaded>
      <Pager offset={offset} size={PAGE} total={query.data?.total} busy={query.isPlaceholderData} onTurn={turn} />
    </Card>
  );
}
