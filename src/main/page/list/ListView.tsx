import { useEffect, useLayoutEffect, useState } from 'react';
import { useApi } from '../api/queries';
import { me } from '../api/session';
import { store } from '../api/store';
import { Lookup } from '../record/Lookup';
import { usePresence } from '../record/presence';
import { RecordPanel } from '../record/RecordPanel';
import { StepButtons, StepMessage, useStepKeys } from '../record/Steps';
import { WorkBar } from '../record/WorkBar';
import { useConnection } from '../shell/connection';
import { adjust, link, type Params, useOffset, usePlace } from '../shell/place';
import { count } from '../ui/format';
import { Loaded } from '../ui/Loaded';
import { Bar, Hint } from '../ui/parts';
import { ScorePlot } from '../ui/plots';
import { Pager } from '../ui/Table';
import { Cases } from './Cases';
import { CaseVerdict } from './CaseVerdict';
import { Exports, Filters, filterOf, hasCases, showAllBanks } from './Filters';
import { Headline, Notices } from './Headline';
import { Overview } from './Overview';
import { QuestionTabs } from './QuestionTabs';
import { opening, type Question, questionOfRun, questionsOf } from './questions';
import { Rows } from './Rows';
import { PAGE, useSteps } from './steps';

/** For the way back from another section. */
export const lastFilters = store<Params>({}, 'filters');

export function ListView() {
  const { run, params } = usePlace();
  const { question: name, bank, change, verdict, by } = params;
  const questions = questionsOf(useConnection().status);
  // Chosen once, so that a night's end doesn't change the tab under her.
  const [first, setFirst] = useState(() => (run ? undefined : opening(questions)));
  const linked = questionOfRun(questions, run);
  if (linked && linked.name !== first) setFirst(linked.name);
  const question = questions.find((each) => each.name === (name ?? first)) ?? questions[0];
  useEffect(() => lastFilters.set({ question: name, bank, change, verdict, by }), [name, bank, change, verdict, by]);
  return (
    <div className="desk">
      <QuestionTabs
        name={question.name}
        linkTo={(each) => link('list', undefined, { question: each, bank, change, verdict, by })}
      />
      {/* A new schedule may rename the first question, which must not take a note from under her hands. */}
      <QuestionList key={question === questions[0] ? '' : question.name} question={question} />
    </div>
  );
}

function QuestionList({ question }: { question: Question }) {
  const place = usePlace();
  // Once shown, a list stays: a newer one is announced, and never swapped in under the reader.
  const [pinned, setPinned] = useState(question.latest?.run);
  if (!pinned && question.latest) setPinned(question.latest.run);
  const run = place.run ?? pinned;
  // What she judges belongs to that list, so a reload, a handover and the Back button must find it in the address.
  const unnamed = !place.run && run && !!(place.params.id || place.params.value);
  useLayoutEffect(() => {
    if (unnamed) adjust({ question: question.name }, { run });
  });

  function showLatest() {
    setPinned(question.latest?.run);
    location.hash = link('list', undefined, { ...place.params, offset: undefined });
  }

  if (run) return <List key={run} run={run} question={question} showLatest={showLatest} />;
  return (
    <>
      <Notices question={question} showLatest={showLatest} />
      <section className="card">
        <h1>No committed list yet</h1>
        <Hint>A list appears here once a run has covered every bank.</Hint>
      </section>
    </>
  );
}

function List({ run, question, showLatest }: { run: string; question: Question; showLatest: () => void }) {
  const { params } = usePlace();
  const { id } = params;
  const filter = filterOf(params);
  const [offset, turn] = useOffset();
  const query = useApi(
    'GET /v1/results/{run}/review',
    { path: { run }, query: { ...filter, offset, limit: PAGE } },
    { paged: true, every: ({ explanations, details }) => ([explanations, details].includes('pending') ? 1000 : 3000) },
  );
  const { data: review, isPlaceholderData: busy } = query;
  const { row, step, leaving, pastEnd, message } = useSteps(
    { run, filter, offset, rows: busy ? undefined : review?.rows },
    id,
  );
  const result = useApi('GET /v1/results/{run}', { path: { run } }, { every: false });
  const plot = (
    <>
      <h2>Scores by rank</h2>
      <Loaded query={result}>
        {({ outliers }) =>
          outliers && <ScorePlot outliers={outliers} bank={filter.bank || me().bank} rank={row?.rank} />
        }
      </Loaded>
    </>
  );
  const by = !filter.value && hasCases(filter) && review?.attributes.find((name) => name === params.by);
  const colleaguesOn = usePresence(id);
  useStepKeys(step);
  return (
    <>
      <Notices question={question} shown={review?.run} previous={review?.previous} showLatest={showLatest} />
      {review && <Headline question={question} review={review} />}
      <div className="panes">
        <section className="card table-pane" id="rows">
          {review && <Filters filter={filter} review={review} />}
          {filter.value && hasCases(filter) && (
            <CaseVerdict
              key={`${filter.attribute} ${filter.value}`}
              run={run}
              attribute={filter.attribute}
              value={filter.value}
            />
          )}
          {by ? (
            <Cases key={by} run={run} by={by} filter={filter} />
          ) : (
            <Loaded query={query} className="fill">
              {(shown) => <Rows review={shown} filter={filter} openId={id} colleaguesOn={colleaguesOn} />}
            </Loaded>
          )}
          {!review && query.error && filter.bank && (
            <button type="button" className="link" onClick={showAllBanks}>
              Show the whole list
            </button>
          )}
          {review?.lacks && <Hint>{review.lacks}</Hint>}
          {review?.details === 'pending' && <Hint>The records’ times and attributes are still to come.</Hint>}
          {review?.reason && <Hint>Own-bank scores are not available. {review.reason}</Hint>}
          {review && (
            <footer>
              <span id="progress" className="progress" title={`Of ${me().bank}’s records on this list`}>
                <Bar parts={{ accent: review.progress.judged / review.progress.own }} />
                <small>
                  {count(review.progress.judged)} of {count(review.progress.own)} judged
                </small>
              </span>
              {!by && <Pager offset={offset} size={PAGE} total={review.total} busy={busy} onTurn={turn} />}
              <Exports run={run} filter={filter} />
            </footer>
          )}
        </section>
        <div className={id ? 'side open' : 'side'}>
          <Lookup run={run} />
          <StepMessage text={message} />
          {id ? (
            <RecordPanel
              key={id}
              id={id}
              run={run}
              listed={
                row &&
                review && {
                  row,
                  cutoff: review.cutoff,
                  explanations: review.explanations,
                  reason: review.reason,
                  details: review.details,
                  provisional: review.run.status === 'provisional',
                  absentBanks: review.run.absentBanks,
                }
              }
              colleagues={colleaguesOn(id)}
              leaving={leaving}
              pastEnd={pastEnd}
              steps={<StepButtons step={step} />}
              plot={plot}
            />
          ) : (
            review && <Overview plot={plot} start={() => step(false)} />
          )}
          <WorkBar />
        </div>
      </div>
    </>
  );
}
