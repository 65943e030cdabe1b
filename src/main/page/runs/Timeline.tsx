import { useApi } from '../api/queries';
import { me } from '../api/session';
import type { Run, Schemas } from '../api/types';
import { link, usePlace } from '../shell/place';
import { capital, duration, percent } from '../ui/format';
import { Loaded } from '../ui/Loaded';
import { Bar, Card, Hint, Notice } from '../ui/parts';
import { type Column, Table } from '../ui/Table';
import { ACTIVITIES, Lanes, moment } from './Lanes';

type Answer = Schemas['Timeline'];

const EXPLAINED = 5;

/** Where a run's time went: by bank, or by the reader's own machines. */
export function Timeline({ run }: { run: Run }) {
  const { params } = usePlace();
  const live = run.status === 'running';
  const byMachine = params.by === 'machine';
  const tab = (text: string, by?: string) => (
    <a href={link('runs', run.run, { ...params, by })} aria-current={byMachine === !!by ? 'page' : undefined}>
      {text}
    </a>
  );
  return (
    <Card title="Timeline" id="timeline">
      <nav className="tabs" aria-label="Timeline">
        {tab('By bank')}
        {tab(`By machine of ${me().bank}`, 'machine')}
      </nav>
      {byMachine && live ? (
        <p className="empty">The machines’ times are gathered at the run’s end.</p>
      ) : (
        <Watched key={`${byMachine} ${live}`} run={run} byMachine={byMachine} />
      )}
    </Card>
  );
}

function Watched({ run: { run, status }, byMachine }: { run: Run; byMachine: boolean }) {
  const query = useApi(
    byMachine ? 'GET /v1/runs/{run}/timeline/machines' : 'GET /v1/runs/{run}/timeline',
    { path: { run } },
    { every: status === 'running' && 2000, patient: true },
  );
  return <Loaded query={query}>{(timeline) => <Shown timeline={timeline} />}</Loaded>;
}

function Shown({ timeline }: { timeline: Answer }) {
  const further = timeline.stragglers.slice(EXPLAINED);
  const waits = timeline.shares?.waitingFor;
  return (
    <>
      <div id="stragglers">
        {timeline.stragglers.slice(0, EXPLAINED).map(({ name, reason }) => (
          <Notice key={name} tone="warn" title={`${name}:`}>
            {reason}
          </Notice>
        ))}
        {further.length > 0 && <Hint>Also {further.map(({ name }) => name).join(', ')}.</Hint>}
      </div>
      <Phases timeline={timeline} />
      <Hint>
        Times are from the run’s request. Shares are of the machines’ cores, up to a phase’s 90%.
        {waits &&
          ` Over the ${duration(timeline.seconds)} of the run, machines waited ${percent(waits.ownBank)} for their own bank, ${percent(waits.otherBanks)} for other banks and ${percent(waits.coordinator)} for the coordinator.`}
      </Hint>
      <Lanes timeline={timeline} />
      <p className="legend hint">
        {ACTIVITIES.map(([kind, title]) => (
          <span key={kind}>
            <Bar parts={{ [kind]: 1 }} /> {title}
          </span>
        ))}
        <span>A stroke marks a phase’s end. A long one is that of the last.</span>
      </p>
    </>
  );
}

function Phases({ timeline }: { timeline: Answer }) {
  return (
    <Table
      label="Phases’ ends"
      rows={timeline.phases}
      keyOf={(phase) => phase.name}
      empty="No phase has finished."
      columns={[
        ['Phase', (phase) => capital(phase.name), 'bank'],
        ['Half', (phase) => moment(phase.half), 'number'],
        ['90%', (phase) => moment(phase.ninety), 'number'],
        ['Last', (phase) => moment(phase.last), 'number'],
        [
          'Last one',
          ({ lastOne, why }) => (
            <>
              {lastOne} {why && <small>{why}</small>}
            </>
          ),
          'bank',
        ],
        ...ACTIVITIES.map(
          ([kind, title]): Column<Schemas['TimelinePhase']> => [
            title,
            ({ shares }) => (shares ? percent(shares[kind]) : '–'),
            'number',
          ],
        ),
      ]}
    />
  );
}
