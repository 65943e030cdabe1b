import type { UseQueryResult } from '@tanstack/react-query';
import { type ReactNode, useState } from 'react';
import { hasStatus, isPassing } from '../api/client';
import { useApi } from '../api/queries';
import type { Schemas } from '../api/types';
import { adjust, link, usePlace } from '../shell/place';
import { useHold, useKeys } from '../ui/keys';
import { Loaded } from '../ui/Loaded';
import { Hint, Id, Typed } from '../ui/parts';
import { Attributes } from './Attributes';
import { drafts } from './drafts';
import { Evidence, Standing } from './Evidence';
import { History } from './History';
import { Judge } from './Judge';
import { PooledScore } from './PooledScore';
import { answered, newest } from './saving';

interface Props {
  id: string;
  /** Absent while it is being found. */
  run?: string;
  /** Names the list, where the view doesn't. */
  where?: ReactNode;
  /** What the list already says of it, so that the panel needn't wait for the gateway. */
  listed?: Schemas['OwnRecord'];
  colleagues: string[];
  /** A search has found it, though it may be newer than the list's snapshot. */
  stored?: boolean;
  leaving?: boolean;
  pastEnd?: boolean;
  steps?: ReactNode;
  /** Fills a tall screen. */
  plot?: ReactNode;
}

const focus = (element: HTMLElement | null) => element?.focus({ preventScroll: true });

/** A read that failed is made again, so its answer is still to come. */
const isAwaited = ({ isPending, data, error }: UseQueryResult) => isPending || (!data && isPassing(error));

const close = () => adjust({ id: undefined });

/** One of the bank's own records. Its verdict is fetched apart from its values, which may be gone. */
export function RecordPanel({
  id,
  run = '',
  where,
  listed,
  colleagues,
  stored = false,
  leaving = false,
  pastEnd = false,
  steps,
  plot,
}: Props) {
  const record = useApi(
    'GET /v1/results/{run}/record',
    { path: { run }, query: { id } },
    {
      patient: true,
      enabled: !!run,
      every: ({ explanations, details }) =>
        explanations === 'unavailable' ? 10_000 : [explanations, details].includes('pending') && 1000,
    },
  );
  const verdict = useApi('GET /v1/verdicts/record', { query: { id } }, { every: 2000 });
  // For an id that it no longer has, the gateway may answer with one that a pasted text could mean.
  const shown = record.data?.row.id === id ? record.data : listed;
  const gone = hasStatus(record.error, 404);
  const { question } = usePlace().params;
  const drafted = drafts.use().some((draft) => draft.id === id);
  const [judgeable, setJudgeable] = useState(false);
  if (!judgeable && (shown || stored || drafted || verdict.data?.history.length)) setJudgeable(true);
  // Until the first read comes, only this tells of her own change.
  answered.use();
  // Keys wait until there is a form for them, and it knows which verdict it would change.
  const held = !listed && (isAwaited(verdict) || (!judgeable && isAwaited(record)));
  useHold(held);
  // Without a form a note would go to another field. So an unknown record gets one too, and once there, it stays.
  const [hasForm, setHasForm] = useState(false);
  if (!hasForm && (judgeable || !held)) setHasForm(true);
  useKeys({ escape: close });
  return (
    <aside className="card panel record" id="record" aria-label="Record" aria-busy={leaving}>
      <header>
        <h2 tabIndex={-1} ref={focus}>
          <a href={link('list', /^\d+$/.test(run) ? run : undefined, { question, id })} title="A link to this record">
            <Id>{id}</Id>
          </a>
        </h2>
        {steps}
        <button type="button" id="close" aria-label="Close the record" title="Close (Esc)" onClick={close}>
          ✕
        </button>
      </header>
      <div className="evidence">
        {colleagues.length > 0 && (
          <p className="notice busy" id="colleagues">
            <Typed>{colleagues.join(', ')}</Typed> {colleagues.length > 1 ? 'have' : 'has'} this record open.
          </p>
        )}
        {where}
        {shown && <Standing record={shown} />}
        {shown?.lacks && <Hint>{shown.lacks}</Hint>}
        {shown && <Attributes row={shown.row} />}
        {shown?.details === 'pending' && <Hint>Its time and attributes are still to come.</Hint>}
        {shown?.details === 'unavailable' && <Hint>Its time and attributes can’t be read.</Hint>}
        {shown && (
          <Evidence
            record={shown}
            lookup={shown === record.data || gone ? 'done' : record.error ? 'failed' : 'pending'}
          />
        )}
        {(shown || stored) && (
          <p>
            <a id="nearest" href={link('search', undefined, { near: id })}>
              Its nearest records in this bank
            </a>
          </p>
        )}
        {shown?.features && !shown.row.rank && !shown.row.bankRank && (
          <PooledScore key={`${run} ${id}`} id={id} run={run} />
        )}
        {record.error ? (
          <p className={`notice ${gone ? 'plain' : 'warn'}`}>{record.error.message}</p>
        ) : shown || record.data ? null : (
          <Hint>Looking it up…</Hint>
        )}
        {!verdict.isPending && <Loaded query={verdict}>{(known) => <History known={known} />}</Loaded>}
        <div className="tall">{plot}</div>
      </div>
      {hasForm && (
        <Judge
          id={id}
          known={
            verdict.data ?? newest(id, { verdict: listed?.row.verdict, revision: listed?.row.verdictRevision ?? 0 })
          }
          pastEnd={pastEnd}
          unknown={!judgeable}
        />
      )}
    </aside>
  );
}
