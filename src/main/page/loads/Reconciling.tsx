// For checking the bank's records against the warehouse. Both make its machines read, so neither polls.

import { call } from '../api/client';
import { useAction } from '../api/queries';
import { me } from '../api/session';
import { useConnection } from '../shell/connection';
import { count, plural, time } from '../ui/format';
import { Failure, Field, Form } from '../ui/forms';
import { Bar, Card, Hint, Id, Typed, Value } from '../ui/parts';
import { Table } from '../ui/Table';

function AsOf({ position }: { position: number }) {
  const now = useConnection().status.storage.position;
  if (now <= position) return <Hint>At position {count(position)}.</Hint>;
  return <p className="notice warn">At position {count(position)}. The bank has been loaded since: ask again.</p>;
}

export function Counts() {
  const ask = useAction((timeZone: string) => call('GET /v1/counts', { query: { timeZone } }, { patient: true }));
  const { data } = ask;
  const most = data?.days.reduce((max, day) => Math.max(max, day.records), 0) ?? 0;
  return (
    <Card title="Records by day" id="counts">
      <Form onSubmit={(form) => ask.run(String(form.get('zone')).trim())}>
        <Field label="Time zone of the days" wide>
          <input id="zone" name="zone" placeholder="UTC" />
        </Field>
        <button type="submit" aria-busy={ask.isPending}>
          Count
        </button>
      </Form>
      <Failure text={ask.error?.message} />
      {data && (
        <>
          <p>
            {plural(data.records, 'record')}, of which {count(data.withoutTime)} have no event time.
          </p>
          <AsOf position={data.position} />
          <Table
            label="Days"
            rows={data.days.toReversed()}
            empty="No record has an event time."
            columns={[
              [`Day in ${data.timeZone}`, ({ day }) => day],
              [
                'Records',
                ({ records }) => (
                  <>
                    {count(records)}
                    <Bar parts={{ accent: records / most }} />
                  </>
                ),
                'number',
              ],
            ]}
          />
        </>
      )}
    </Card>
  );
}

export function StoredRecord() {
  const ask = useAction((id: string) => call('GET /v1/record', { query: { id } }, { patient: true }));
  const { data } = ask;
  return (
    <Card title="A stored record" id="stored">
      <Form onSubmit={(form) => ask.mutate(String(form.get('id')))}>
        <Field label="Record id" wide>
          <input id="stored-id" name="id" required autoComplete="off" onChange={() => ask.reset()} />
        </Field>
        <button type="submit" aria-busy={ask.isPending}>
          Fetch
        </button>
      </Form>
      <Failure text={ask.error?.message} />
      {data && (
        <>
          <p>
            <Id>{data.id}</Id>, {data.time ? time(data.time) : 'without an event time'}
          </p>
          <AsOf position={data.position} />
          {me().may('analyst') ? (
            <Table
              label="Values"
              rows={[...Object.entries(data.texts), ...data.empty.map((name) => [name, 'empty'])]}
              columns={[
                ['Feature', ([name]) => <Typed>{name}</Typed>],
                ['Value', ([name = '', text]) => <Value value={data.features[name]} text={text} />, 'number'],
              ]}
            />
          ) : (
            <p>Only analysts see its values.</p>
          )}
        </>
      )}
    </Card>
  );
}
