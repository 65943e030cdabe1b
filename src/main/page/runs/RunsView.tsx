import { call } from '../api/client';
import { useAction, useApi } from '../api/queries';
import { once } from '../api/requestKey';
import { me } from '../api/session';
import { link, useOffset, usePlace } from '../shell/place';
import { bytes, duration, time } from '../ui/format';
import { Failure, Field, Form, numberIn } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Card, Hint } from '../ui/parts';
import { Pager, Table } from '../ui/Table';
import { RunDetail } from './RunDetail';
import { atLeast, recordsOf, StatusChip } from './tally';

const PAGE = 30;

export function RunsView() {
  const asked = usePlace().run;
  const newest = useApi('GET /v1/runs', { query: { limit: 1 } }, { every: 3000 });
  return (
    <div className="view">
      <Loaded query={newest} className="view">
        {({ runs }) => {
          const run = asked ?? runs[0]?.run;
          return run ? <Watched key={run} run={run} /> : <h1 className="card">No run yet</h1>;
        }}
      </Loaded>
      <RunHistory shown={asked ?? newest.data?.runs[0]?.run} />
      {me().may('operator') && <Starter />}
    </div>
  );
}

function Watched({ run }: { run: string }) {
  const query = useApi('GET /v1/runs/{run}', { path: { run } }, { every: ({ status }) => status === 'running' && 700 });
  return (
    <Loaded query={query} className="view">
      {(answer) => <RunDetail run={answer} />}
    </Loaded>
  );
}

function RunHistory({ shown }: { shown?: string }) {
  const [offset, turn] = useOffset();
  const query = useApi('GET /v1/runs', { query: { offset, limit: PAGE + 1 } }, { paged: true, every: 3000 });
  return (
    <Card title="History" id="history">
      <Loaded query={query}>
        {({ runs }) => (
          <Table
            label="Runs"
            rows={runs.slice(0, PAGE)}
            keyOf={({ run }) => run}
            propsOf={({ run }) => ({ 'aria-current': run === shown || undefined })}
            columns={[
              [
                'Run',
                ({ run }) => (
                  <a
                    href={link('runs', run, { offset: offset ? String(offset) : undefined })}
                    onClick={() => scrollTo(0, 0)}
                  >
                    Run {run}
                  </a>
                ),
                'bank',
              ],
              [
                'Status',
                (run) => (
                  <>
                    <StatusChip run={run} /> {run.audit && <small>audit of run {run.audit.run}</small>}
                  </>
                ),
              ],
              ['Started', (run) => time(run.requestedAt)],
              ['By', (run) => run.requestedBy],
              ['Snapshot', (run) => run.snapshot || '–', 'number'],
              ['Records', recordsOf, 'number'],
              ['Time', (run) => run.status !== 'running' && duration(run.seconds), 'number'],
              ['Disclosed', (run) => atLeast(run, run.disclosedRecords), 'number'],
              ['Between sites', (run) => atLeast(run, run.crossSiteBytes, bytes), 'number'],
            ]}
          />
        )}
      </Loaded>
      <Pager
        open
        offset={offset}
        size={PAGE}
        total={offset + (query.data?.runs.length ?? 0)}
        busy={query.isPlaceholderData}
        onTurn={turn}
      />
    </Card>
  );
}

function Starter() {
  const start = useAction(async (data: FormData) => {
    const body = {
      top: numberIn(data, 'top'),
      neighbors: numberIn(data, 'neighbors'),
      deadlineSeconds: 60 * Number(data.get('minutes')),
    };
    const { run } = await once(['run', body], (key) => call('POST /v1/runs', { query: { key }, body }));
    location.hash = link('runs', run);
    scrollTo(0, 0);
  }, 'GET /v1/runs');
  const field = (name: string, label: string, value: number, max: number) => (
    <Field label={label}>
      <input id={name} name={name} type="number" min={1} max={max} defaultValue={value} required />
    </Field>
  );
  return (
    <Card title="Start a run" id="starter">
      <Form onSubmit={start.run}>
        {field('top', 'Top', 1000, 100_000)}
        {field('neighbors', 'Neighbors', 50, 1000)}
        {field('minutes', 'Deadline in minutes', 360, 10_080)}
        <button type="submit" id="start-run" className="primary" aria-busy={start.isPending}>
          Cut a snapshot and run
        </button>
      </Form>
      <Failure text={start.error && `${start.error.message} Pressing again won’t start a second run.`} />
      <Hint>Each bank’s policy decides whether it takes part.</Hint>
    </Card>
  );
}
