import { call } from '../api/client';
import { useAction, useApi } from '../api/queries';
import { me } from '../api/session';
import type { Schemas } from '../api/types';
import { useConnection } from '../shell/connection';
import { useOffset } from '../shell/place';
import { bytes, count, time } from '../ui/format';
import { Failure } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Card, Chip, Fact, Facts, Id, Typed } from '../ui/parts';
import { Pager, Table } from '../ui/Table';
import { Counts, StoredRecord } from './Reconciling';
import { Uploader } from './Uploader';
import { loading, sentence, tone, upload } from './upload';

const PAGE = 30;
const MOST_IN_AN_ANSWER = 1000;

export const LoadsView = () => (
  <div className="view">
    <Storage />
    {me().may('loader') && <Uploader />}
    <Loads />
    <div className="halves">
      <Counts />
      {me().may('loader') && <StoredRecord />}
    </div>
  </div>
);

function Storage() {
  const { status, current } = useConnection();
  const { storage } = status;
  const machines = storage.machines.filter((machine) => !machine.retired);
  const down = machines.filter((machine) => !machine.up).map((machine) => machine.name);
  return (
    <section className="card" id="storage">
      <div className="title">
        <h1>{status.bank}’s storage</h1>
        {current && !storage.ready ? (
          <Chip tone="bad">Not ready</Chip>
        ) : current ? (
          <Chip tone={storage.survivable ? 'good' : 'bad'}>{storage.survivable ? 'Can' : 'Cannot'} lose a machine</Chip>
        ) : (
          <Chip tone="plain">Unknown</Chip>
        )}
        <small>{storage.summary}</small>
      </div>
      <Facts>
        <Fact name="Machines up" note={down.length > 0 && `down: ${down.join(', ')}`}>
          {machines.length - down.length} of {machines.length}
        </Fact>
        <Fact name="Position">{count(storage.position)}</Fact>
        <Fact name="Stored">{bytes(storage.bytes)}</Fact>
      </Facts>
    </section>
  );
}

/** All receipts up to a place in the list, since a load's undo may be on any page before its own. */
async function newestLoads(wanted: number, signal: AbortSignal) {
  const loads: Schemas['Receipt'][] = [];
  for (let offset = 0; offset < wanted && loads.length === offset; offset += MOST_IN_AN_ANSWER) {
    const limit = Math.min(MOST_IN_AN_ANSWER, wanted - offset);
    loads.push(...(await call('GET /v1/loads', { query: { offset, limit } }, { signal })).loads);
  }
  return { loads };
}

function Loads() {
  const [offset, turn] = useOffset();
  const limit = offset + PAGE + 1;
  const query = useApi(
    'GET /v1/loads',
    { query: { limit } },
    { paged: true, read: (signal) => newestLoads(limit, signal) },
  );
  const undo = useAction((key: string) => {
    loading.forget();
    // The last upload's green receipt would be out of date.
    if (upload.get()?.receipt) upload.set(null);
    return call('POST /v1/undo', { query: { key } });
  }, 'GET /v1/loads');
  // A load that was put back can be undone anew, so it may have several undos.
  const undosOf = (position?: number) => query.data?.loads.filter(({ undoes }) => undoes && undoes === position) ?? [];
  const isUndone = (position?: number): boolean => undosOf(position).some((each) => !isUndone(each.position));

  function state({ key = '', position, undoes }: Schemas['Receipt']) {
    if (undoes) return <small>Took back position {count(undoes)}</small>;
    if (undosOf(position).length) return <Chip tone="plain">{isUndone(position) ? 'Undone' : 'Put back'}</Chip>;
    const ask = () =>
      confirm(`Take back the load at position ${position}, and restore what it replaced?`) && undo.run(key);
    return (
      me().may('loader') && (
        <button type="button" id={`undo-${position}`} className="link" aria-busy={undo.isPending} onClick={ask}>
          Undo
        </button>
      )
    );
  }

  return (
    <Card title="Loads" id="loads">
      <Failure text={undo.error?.message} />
      {undo.data && (
        <p className={`notice ${tone(undo.data)}`} role="status">
          {sentence(undo.data)} {undo.data.warnings?.join(' ')}
        </p>
      )}
      <Loaded query={query}>
        {({ loads }) => (
          <Table
            label="Receipts"
            rows={loads.slice(offset, offset + PAGE)}
            keyOf={(load) => String(load.position)}
            columns={[
              ['Acknowledged', (load) => load.at && time(load.at)],
              ['From', (load) => <Typed>{load.source}</Typed>],
              ['By', (load) => <Typed>{load.by}</Typed>],
              ['Key', (load) => <Id>{load.key}</Id>],
              ['Rows', (load) => count(load.rows), 'number'],
              ['New', (load) => count(load.new ?? 0), 'number'],
              ['Replaced', (load) => count(load.replaced ?? 0), 'number'],
              ['Deleted', (load) => count(load.deleted ?? 0), 'number'],
              ['Position', (load) => count(load.position ?? 0), 'number'],
              ['State', state],
            ]}
          />
        )}
      </Loaded>
      <Pager
        open
        offset={offset}
        size={PAGE}
        total={query.data?.loads.length ?? offset}
        busy={query.isPlaceholderData}
        onTurn={turn}
      />
    </Card>
  );
}
