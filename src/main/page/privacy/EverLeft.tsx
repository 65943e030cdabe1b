import { call } from '../api/client';
import { useAction } from '../api/queries';
import type { Schemas } from '../api/types';
import { link } from '../shell/place';
import { clock, plural, time } from '../ui/format';
import { Failure, Field, Form } from '../ui/forms';
import { Card, Chip, Hint, Id, Typed } from '../ui/parts';
import { Table } from '../ui/Table';

export function EverLeft() {
  const ask = useAction((id: string) => call('GET /v1/disclosures/record', { query: { id } }, { patient: true }));
  return (
    <Card title="Did this record ever leave?" id="left">
      <Form onSubmit={(data) => ask.mutate(String(data.get('id')))}>
        <Field label="Record id" wide>
          {/* An answer must not stand beside another id. */}
          <input id="left-id" name="id" required autoComplete="off" onChange={() => ask.reset()} />
        </Field>
        <button type="submit" className="primary" aria-busy={ask.isPending}>
          Check
        </button>
      </Form>
      <Failure text={ask.error?.message} />
      <div id="left-outcome" role="status">
        {ask.data && <Answer history={ask.data} />}
        {ask.data && <Hint>As of {clock(ask.submittedAt)}.</Hint>}
      </div>
    </Card>
  );
}

/** Only a record that the bank is known to hold gets a plain no: any other id may be mistyped. */
function Answer({ history }: { history: Schemas['RecordHistory'] }) {
  const { id, left, stored, disclosures, to, lostEntries, pseudonyms } = history;
  if (!left && lostEntries)
    return (
      <p>
        <Chip tone="warn">Not in the log</Chip> The bank has lost part of this log with its data, so <Id>{id}</Id> may
        have left.
      </p>
    );
  if (!left && stored)
    return (
      <p>
        <Chip tone="good">No</Chip> <Id>{id}</Id> is stored here, and has never left this bank.
      </p>
    );
  if (!left) {
    return (
      <p>
        <Chip tone="warn">{stored === false ? 'Unknown id' : 'Not in the log'}</Chip> Nothing has left under the id{' '}
        <Id>{id}</Id>,{' '}
        {stored === false
          ? 'but this bank holds no such record. It was deleted, or the id is mistyped.'
          : 'but the bank’s machines can’t tell now whether that is one of its records.'}
      </p>
    );
  }
  const name = pseudonyms ? 'pseudonym' : 'id';
  const named = disclosures.filter(({ idLeft }) => idLeft).length;
  const sure = !lostEntries && disclosures.every(({ idLeft }) => idLeft !== undefined);
  const unnamed = sure ? `Its ${name} has never left.` : `The log can’t tell whether its ${name} left.`;
  const what = (idLeft?: boolean) =>
    idLeft === undefined ? `Values, maybe ${name}` : idLeft ? `Values and ${name}` : 'Values only';
  return (
    <>
      <p>
        <Chip tone={named ? 'bad' : 'warn'}>{named || !sure ? 'Yes' : 'Only its values'}</Chip> The values of{' '}
        <Id>{id}</Id> left in {plural(disclosures.length, 'run')}, to the coordinators
        {to.length > 0 && ` and through them to ${to.join(', ')}`}.{' '}
        {named ? `Its ${name} left too, in ${sure ? '' : 'at least '}${plural(named, 'run')}.` : unnamed}
      </p>
      <Table
        label="When it left"
        rows={disclosures}
        columns={[
          ['Run', ({ run }) => <a href={link('runs', run)}>Run {run}</a>, 'bank'],
          ['What left', ({ idLeft }) => what(idLeft)],
          ['Asked by', ({ askedBy }) => <Typed>{askedBy}</Typed>],
          ['Snapshot', ({ snapshot }) => snapshot, 'number'],
          ['When', ({ at }) => time(at)],
        ]}
      />
    </>
  );
}
