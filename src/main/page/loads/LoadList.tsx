import { useEffect } from 'react';
import { call, isUnanswered } from '../api/client';
import { refresh, useAction, useApi } from '../api/queries';
import { me } from '../api/session';
import { unansweredChanges } from '../api/unanswered';
import { useOffset } from '../shell/place';
import { count, time } from '../ui/format';
import { Failure } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Card, Chip, Hint, Id, Notice, Typed } from '../ui/parts';
import { Pager, Table } from '../ui/Table';
import { asFirst, isOutdated, type Receipt, sentence, standingUndo, tone } from './receipts';
import { explain, loading, undone } from './upload';

const PAGE = 30;
const MOST_IN_AN_ANSWER = 1000;

/** All receipts up to a place in the list, since a load's undo may be on any page before its own. */
async function newestLoads(wanted: number, signal: AbortSignal) {
  const from = (offset: number) =>
    call('GET /v1/loads', { query: { offset, limit: Math.min(MOST_IN_AN_ANSWER, wanted - offset) } }, { signal });
  const listed = await from(0);
  for (let offset = MOST_IN_AN_ANSWER; offset < wanted && listed.loads.length === offset; offset += MOST_IN_AN_ANSWER)
    listed.loads.push(...(await from(offset)).loads);
  return listed;
}

export function useLoads() {
  const limit = useOffset()[0] + PAGE + 1;
  return useApi('GET /v1/loads', { query: { limit } }, { paged: true, read: (signal) => newestLoads(limit, signal) });
}

interface Undo {
  key: string;
  position: number;
  /** Of the loads that she saw. */
  etag?: string;
}

const unanswered = unansweredChanges<Undo>('undo', ({ key }) => key);

async function takeBack(undo: Undo) {
  undone.set(null);
  const retried = unanswered.has(undo);
  const receipt = await unanswered.send(undo, () =>
    call('POST /v1/undo', { query: { key: undo.key } }, { ifMatch: undo.etag }),
  );
  loading.forget(undo.key);
  await refresh('GET /v1/loads');
  undone.set(!retried && receipt.by === me().name ? asFirst(receipt) : receipt);
}

function State({ load, loads }: { load: Receipt; loads: Receipt[] }) {
  const undo = standingUndo(load.position, loads);
  if (undo) return undo.confirmed ? <Chip tone="plain">Undone</Chip> : <Chip tone="warn">Undo not confirmed</Chip>;
  const former = loads.find(({ undoes }) => undoes === load.position);
  const { confirmed } = (former && standingUndo(former.position, loads)) ?? load;
  return confirmed ? (
    <Chip tone="good">{former ? 'Put back' : 'Acknowledged'}</Chip>
  ) : (
    <Chip tone="warn">Not confirmed</Chip>
  );
}

export function LoadList({ query }: { query: ReturnType<typeof useLoads> }) {
  const [offset, turn] = useOffset();
  const { loads = [], etag, undoableFrom = 0 } = query.data ?? {};
  const undo = useAction(takeBack, 'GET /v1/loads');
  const asked = unanswered.use();
  const open = asked.filter(({ position }) => !standingUndo(position, loads)?.confirmed);
  useEffect(() => {
    for (const each of asked) if (!open.includes(each)) unanswered.forget(each);
  });
  const receipt = undone.use();

  function action({ key = '', position = 0, undoes, keepRule }: Receipt) {
    if (undoes) return <small>Took back position {count(undoes)}</small>;
    const earlier = standingUndo(position, loads);
    const settled = earlier ? earlier.confirmed : position < undoableFrom;
    if (keepRule || settled || !me().may('loader')) return null;
    const ask = () =>
      confirm(`Take back the load at position ${position}, and restore what it replaced?`) &&
      undo.run({ key, position, etag });
    return (
      <button type="button" id={`undo-${position}`} className="link" aria-busy={undo.isPending} onClick={ask}>
        {earlier ? 'Undo again' : 'Undo'}
      </button>
    );
  }

  return (
    <Card title="Loads" id="loads">
      <Failure text={undo.error && (open.length > 0 || !isUnanswered(undo.error)) && explain(undo.error)} />
      {!undo.isPending &&
        open.map((each) => (
          <Notice key={each.key} tone="warn" title="Not confirmed.">
            The load at position {count(each.position)} may have been taken back.{' '}
            <button type="button" className="link repeat-undo" onClick={() => undo.run(each)}>
              Try again
            </button>
          </Notice>
        ))}
      {receipt && query.data && !isOutdated(receipt, loads) && (
        <p className={`notice ${tone(receipt)}`} role="status">
          {sentence(receipt)} {receipt.warnings?.join(' ')}
        </p>
      )}
      {loads.some(({ confirmed }) => !confirmed) && (
        <Hint>
          What is not confirmed is stored here, but the coordinators are not known to have recorded it. They do once the
          bank is linked. Keep the files until then.
        </Hint>
      )}
      <Loaded query={query}>
        {() => (
          <Table
            label="Receipts"
            rows={loads.slice(offset, offset + PAGE)}
            keyOf={(load) => String(load.position)}
            columns={[
              ['Stored', (load) => load.at && time(load.at)],
              ['From', (load) => <Typed>{load.source}</Typed>],
              ['By', (load) => <Typed>{load.by}</Typed>],
              ['Key', (load) => <Id>{load.key}</Id>],
              ['Rows', (load) => count(load.rows), 'number'],
              ['New', (load) => count(load.new ?? 0), 'number'],
              ['Replaced', (load) => count(load.replaced ?? 0), 'number'],
              ['Deleted', (load) => count(load.deleted ?? 0), 'number'],
              ['Position', (load) => count(load.position ?? 0), 'number'],
              ['State', (load) => <State load={load} loads={loads} />],
              ['Undo', action],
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
