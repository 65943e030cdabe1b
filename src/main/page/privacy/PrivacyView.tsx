import { download } from '../api/client';
import { useAction, useApi } from '../api/queries';
import { me } from '../api/session';
import { link, useOffset } from '../shell/place';
import { count, time } from '../ui/format';
import { Failure } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Card, Fact, Facts, Typed } from '../ui/parts';
import { Pager, Table } from '../ui/Table';
import { AgreedQuestions } from './AgreedQuestions';
import { EverLeft } from './EverLeft';
import { NextNight } from './NextNight';
import { PolicyChanges, PolicyForm } from './Policy';
import { LostEntries, Report } from './Report';

const PAGE = 30;

export function PrivacyView() {
  const [offset, turn] = useOffset();
  const log = useApi(
    'GET /v1/disclosures',
    { query: { offset, limit: PAGE } },
    { paged: true, patient: true, every: 10_000 },
  );
  const policy = useApi('GET /v1/policy', {});
  const save = useAction((run: string) => download('GET /v1/disclosures/runs/{run}', { path: { run } }));
  return (
    <div className="view">
      <section className="card" id="totals">
        <div className="title">
          <h1>What has left {me().bank}</h1>
          <small>From this bank’s own log, which is written before a record leaves</small>
        </div>
        <div className="controls">
          <Loaded query={log}>
            {({ distinctRecords, totalRuns, lostEntries }) => (
              <Facts>
                <Fact name="Distinct records, all nights">{count(distinctRecords)}</Fact>
                <Fact name="Runs that disclosed any">{count(totalRuns)}</Fact>
                {!!lostEntries && (
                  <Fact name="Entries lost with the bank’s data">
                    <span className="error">{count(lostEntries)}</span>
                  </Fact>
                )}
              </Facts>
            )}
          </Loaded>
          <Loaded query={policy}>
            {({ policy: limits, defaultCap, recordsIn24Hours, recordsIn30Days, pointsIn24Hours, ...used }) => (
              <Facts>
                <Fact name="Records in the newest night" note={outOf(limits.cap ?? defaultCap)}>
                  {count(used.recordsInNight)}
                </Fact>
                <Fact name="Records in 24 hours">{count(recordsIn24Hours)}</Fact>
                {recordsIn30Days !== undefined && (
                  <Fact name="Records in 30 days" note={outOf(limits.budget)}>
                    {count(recordsIn30Days)}
                  </Fact>
                )}
                <Fact name="Allowance used in 24 hours" note={outOf(limits.allowance)}>
                  {count(used.allowanceUsedIn24Hours)}
                </Fact>
                <Fact name="Allowance used in 30 days" note={outOf(limits.allowance && 5 * limits.allowance)}>
                  {count(used.allowanceUsedIn30Days)}
                </Fact>
                <Fact name="Points answered in 24 hours" note={outOf(limits.points) || 'counted a little late'}>
                  {count(pointsIn24Hours)}
                </Fact>
              </Facts>
            )}
          </Loaded>
        </div>
      </section>
      <div className="halves">
        <EverLeft />
        <Card title="Policy" id="policy">
          <Loaded query={policy}>{(status) => <PolicyForm {...status} />}</Loaded>
        </Card>
      </div>
      <Card title="The next night" id="next-night">
        <Loaded query={policy}>{(status) => <NextNight {...status} />}</Loaded>
      </Card>
      <Card title="Agreed questions" id="agreed">
        <Loaded query={policy}>
          {(status) => <AgreedQuestions agreed={status.policy.agreed} revision={status.revision} />}
        </Loaded>
      </Card>
      <Report lostEntries={log.data?.lostEntries} />
      <Card title="By run" id="by-run">
        <LostEntries entries={log.data?.lostEntries} />
        <Failure text={save.error?.message} />
        <Loaded query={log}>
          {({ runs }) => (
            <Table
              label="Disclosures by run"
              rows={runs}
              keyOf={({ run }) => run}
              columns={[
                ['Run', ({ run }) => <a href={link('runs', run)}>Run {run}</a>, 'bank'],
                ['Asked by', ({ askedBy }) => <Typed>{askedBy}</Typed>],
                ['Snapshot', ({ snapshot }) => snapshot, 'number'],
                ['Records', ({ records }) => count(records), 'number'],
                ['First left', ({ first }) => time(first)],
                ['Last left', ({ last }) => time(last)],
                [
                  'What left',
                  ({ run }) => (
                    <button type="button" id={`export-${run}`} className="link" onClick={() => save.run(run)}>
                      Export CSV
                    </button>
                  ),
                ],
              ]}
            />
          )}
        </Loaded>
        <Pager offset={offset} size={PAGE} total={log.data?.totalRuns} busy={log.isPlaceholderData} onTurn={turn} />
      </Card>
      <PolicyChanges />
    </div>
  );
}

const outOf = (limit?: number) => limit !== undefined && `of at most ${count(limit)}`;
