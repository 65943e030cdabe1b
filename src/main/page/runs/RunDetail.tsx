import { call } from '../api/client';
import { useAction } from '../api/queries';
import { me } from '../api/session';
import type { Run } from '../api/types';
import { listLink } from '../list/questions';
import { useConnection } from '../shell/connection';
import { capital, count, duration, extrasOf, hoursBetween, score, time, windowOf } from '../ui/format';
import { Failure } from '../ui/forms';
import { Bar, Card, Chip, Fact, Facts, Hint, Notice } from '../ui/parts';
import { CutoffPlot } from '../ui/plots';
import { Table } from '../ui/Table';
import { Group } from './Group';
import { Timeline } from './Timeline';
import { atLeast, banksOf, bytesOf, hasList, recordsOf, StatusChip } from './tally';

export function RunDetail({ run }: { run: Run }) {
  return (
    <>
      <Summary key={run.run} run={run} />
      <Timeline run={run} />
      <div className="halves">
        <div className="view">
          <Rungs run={run} />
          {run.phases.length > 0 && <Phases run={run} />}
        </div>
        <div className="view">
          <Card title="The cut-off’s rise" id="cutoffs">
            {run.cutoffs.length ? (
              <CutoffPlot cutoffs={run.cutoffs} />
            ) : (
              <Hint>There is a cut-off once enough records have exact scores.</Hint>
            )}
          </Card>
          <Banks run={run} />
        </div>
      </div>
    </>
  );
}

function Summary({ run }: { run: Run }) {
  const { bank, may } = me();
  const { status } = useConnection();
  const live = run.status === 'running';
  const cancel = useAction(
    () => call('POST /v1/runs/{run}/cancel', { path: { run: run.run } }),
    'GET /v1/runs',
    'GET /v1/runs/{run}',
  );
  const cutoff = run.cutoffs.at(-1);
  return (
    <section className="card" id="run">
      <div className="title">
        <h1>Run {run.run}</h1>
        <StatusChip run={run} />
        {hasList(run) && may('analyst') && (
          <a className="end" href={listLink(status, run)}>
            Open its list
          </a>
        )}
        {live && may('operator') && run.requestedBy === bank && (
          <button
            type="button"
            id="cancel"
            className="end"
            aria-busy={cancel.isPending}
            onClick={() =>
              confirm(`Cancel run ${run.run} for all banks?${run.group ? ' The others of its group go on.' : ''}`) &&
              cancel.run()
            }
          >
            Cancel
          </button>
        )}
      </div>
      <Hint>
        {run.audit ? `Audit of run ${run.audit.run}` : capital(run.method)}, top {count(run.top)}, {run.neighbors}{' '}
        neighbors, asked for by {run.requestedBy} on {time(run.requestedAt)}
        {run.question && `, as the question “${run.question}”`}
        {windowOf(run) && `, of events ${windowOf(run)}`}
        {run.late && `, or up to ${run.late} earlier if loaded after snapshot ${run.after}`}
        {extrasOf(run)}
      </Hint>
      {run.group && <Group run={run} />}
      <Failure text={cancel.error?.message} />
      {run.reason && <p className="notice warn">{run.reason}</p>}
      {live && !status.linked && (
        <Notice tone="warn" title="No link to the consortium.">
          The run may have gone on or ended. Only what has left {bank} is known here.
        </Notice>
      )}
      <Facts>
        <Fact name="Snapshot">{run.snapshot || '–'}</Fact>
        {!!run.waitingFor?.length && (
          <Fact name={live ? 'Waiting for' : 'Waited for'}>
            <span id="awaited">{run.waitingFor.join(', ')}</span>
          </Fact>
        )}
        {hasList(run) && <Fact name="Covers">{banksOf(run)}</Fact>}
        {run.absentBanks && <Fact name="Without">{run.absentBanks.join(', ')}</Fact>}
        <Fact name="Time" note={live && `deadline ${time(run.deadline)}`}>
          {duration(live ? Math.max(0, 3600 * hoursBetween(run.requestedAt, status.now)) : run.seconds)}
        </Fact>
        {!!run.lateFeeds?.length && <Fact name="Late feeds">{run.lateFeeds.join(', ')}</Fact>}
        <Fact name="Rounds">{run.rounds || '–'}</Fact>
        <Fact name="Cut-off">{cutoff === undefined ? '–' : score(cutoff)}</Fact>
        <Fact name="Records">{recordsOf(run)}</Fact>
        <Fact name="Disclosed">{atLeast(run, run.disclosedRecords)}</Fact>
        <Fact name="Between sites" note={run.bytesAtLeast && 'at least, as a link or a leader failed'}>
          {bytesOf(run, run.crossSiteBytes)}
        </Fact>
      </Facts>
    </section>
  );
}

const measured = (text: string, fraction: number, color = 'accent') => (
  <>
    {text}
    <Bar parts={{ [color]: fraction }} />
  </>
);

function Rungs({ run: { rungs } }: { run: Run }) {
  // One rung often settles nearly everything, and would flatten the others on a linear scale.
  const most = Math.log1p(Math.max(...rungs.flatMap((rung) => [rung.open, rung.settled])));
  return (
    <Card title="Records on each rung" id="rungs">
      <Table
        label="Rungs"
        rows={rungs}
        empty="No bank has reported its bounds."
        propsOf={(rung) => (rung.open + rung.settled ? {} : { className: 'idle' })}
        columns={[
          ['Rung', (rung) => capital(rung.name)],
          ['Still open', ({ open }) => measured(count(open), Math.log1p(open) / most, 'own'), 'number'],
          ['Settled', ({ settled }) => measured(count(settled), Math.log1p(settled) / most), 'number'],
          ['Compute', (rung) => duration(rung.seconds), 'number'],
        ]}
      />
      <Hint>A record is settled once a bound puts it behind the cut-off. Bars are logarithmic.</Hint>
    </Card>
  );
}

function Phases({ run: { phases } }: { run: Run }) {
  const most = Math.max(...phases.map((phase) => phase.seconds));
  return (
    <Card title="Where the time went">
      <Table
        label="Phases"
        rows={phases}
        columns={[
          ['Phase', (phase) => capital(phase.name)],
          ['Time', ({ seconds }) => measured(duration(seconds), seconds / most), 'number'],
        ]}
      />
    </Card>
  );
}

function Banks({ run }: { run: Run }) {
  const most = Math.max(...run.banks.flatMap((bank) => [bank.bytesSent, bank.bytesReceived]));
  return (
    <Card title="By bank" id="banks">
      <Table
        label="Banks"
        rows={run.banks}
        empty="No bank has reported."
        propsOf={({ bank }) => (bank === me().bank ? { className: 'own' } : {})}
        columns={[
          [
            'Bank',
            ({ bank }) => (
              <>
                {bank} {run.waitingFor?.includes(bank) && <Chip tone="bad">Awaited</Chip>}
              </>
            ),
            'bank',
          ],
          ['Records', ({ records }) => (records || hasList(run) ? count(records) : '–'), 'number'],
          ['Awaited alone', (bank) => duration(bank.awaitedSeconds), 'number'],
          ['Disclosed', (bank) => atLeast(run, bank.disclosedRecords), 'number'],
          ['Sent', ({ bytesSent }) => measured(bytesOf(run, bytesSent), bytesSent / most), 'number'],
          ['Received', ({ bytesReceived }) => measured(bytesOf(run, bytesReceived), bytesReceived / most), 'number'],
        ]}
      />
    </Card>
  );
}
