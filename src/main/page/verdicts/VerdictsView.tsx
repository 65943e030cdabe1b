import { useApi } from '../api/queries';
import { me } from '../api/session';
import { useStepsAmong } from '../list/steps';
import { Lookup } from '../record/Lookup';
import { VERDICT_OPTIONS, VerdictChip } from '../record/labels';
import { OnItsList } from '../record/OnItsList';
import { usePresence } from '../record/presence';
import { RecordLink, recordRow } from '../record/RecordLink';
import { StepMessage, useStepKeys } from '../record/Steps';
import { WorkBar } from '../record/WorkBar';
import { adjust, useOffset, usePlace } from '../shell/place';
import { time } from '../ui/format';
import { Select } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Hint, Typed } from '../ui/parts';
import { Pager, Table } from '../ui/Table';

const PAGE = 100;

/** Every verdict of the bank, whether or not its record is still listed, or still stored. */
export function VerdictsView() {
  const { id, verdict = '' } = usePlace().params;
  const [offset, turn] = useOffset();
  const query = useApi(
    'GET /v1/verdicts',
    { query: { verdict, newestFirst: true, offset, limit: PAGE } },
    { paged: true },
  );
  const colleaguesOn = usePresence(id);
  // A verdict moves its row to the top, so a step would lead back to records that she has just judged.
  const { step, pastEnd, message } = useStepsAmong('verdicts', [], id, 'Here, choose the next record by a click.');
  useStepKeys(step);
  return (
    <div className="desk">
      <div className="panes">
        <section className="card table-pane" id="verdicts">
          <div className="controls filters">
            <h1 className="wide">{me().bank}’s verdicts</h1>
            <Select
              id="filter-verdict"
              label="Verdict"
              value={verdict}
              options={[['', 'Any'], ...VERDICT_OPTIONS]}
              onChange={(kind) => adjust({ verdict: kind, offset: undefined })}
            />
          </div>
          <Loaded query={query} className="fill">
            {({ verdicts }) => (
              <Table
                label="Verdicts"
                rows={verdicts}
                keyOf={(each) => each.id}
                propsOf={(each) => recordRow(each.id, id)}
                columns={[
                  ['Id', (each) => <RecordLink id={each.id} colleagues={colleaguesOn(each.id)} />, 'ids'],
                  ['Verdict', (each) => <VerdictChip kind={each.verdict?.verdict} />],
                  ['By', (each) => <Typed>{each.verdict?.by}</Typed>],
                  ['When', (each) => each.verdict && time(each.verdict.at), 'bank'],
                  ['Note', (each) => <span className="excerpt">{each.verdict?.note}</span>, 'roomy'],
                ]}
              />
            )}
          </Loaded>
          <Pager offset={offset} size={PAGE} total={query.data?.total} busy={query.isPlaceholderData} onTurn={turn} />
        </section>
        <div className={id ? 'side open' : 'side'}>
          <Lookup run="latest" />
          <StepMessage text={message} />
          {id ? (
            <OnItsList key={id} id={id} colleagues={colleaguesOn(id)} pastEnd={pastEnd} />
          ) : (
            <aside className="card panel overview" aria-label="Record">
              <Hint>
                Choose a record to see its history, or to change or remove its verdict. A verdict stays after its record
                is deleted.
              </Hint>
            </aside>
          )}
          <WorkBar />
        </div>
      </div>
    </div>
  );
}
