import { useState } from 'react';
import { useApi } from '../api/queries';
import { me } from '../api/session';
import type { Schemas } from '../api/types';
import { lastFilters } from '../list/ListView';
import { QuestionTabs } from '../list/QuestionTabs';
import { listLink, opening, questionOfRun, questionsOf } from '../list/questions';
import { useConnection } from '../shell/connection';
import { adjust, link, usePlace } from '../shell/place';
import { count, day, percent, plural } from '../ui/format';
import { Select } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Bar, Card, Fact, Facts, Hint } from '../ui/parts';
import { type Column, Table } from '../ui/Table';

type Counts = Schemas['VerdictCounts'];

const judged = ({ fraud, benign, badData }: Counts) => fraud + benign + badData;

/** Of the judged records only: one that nobody has looked at is not known to be benign. */
const share = (counts: Counts) => (judged(counts) ? percent(counts.fraud / judged(counts)) : '–');

function columns<T>(countsOf: (row: T) => Counts): Column<T>[] {
  const parts = ({ records, fraud, benign, badData }: Counts) => ({
    fraud: fraud / records,
    'bad-data': badData / records,
    benign: benign / records,
  });
  return [
    ['Records', (row) => count(countsOf(row).records), 'number'],
    ['Judged', (row) => count(judged(countsOf(row))), 'number'],
    ['Fraud', (row) => count(countsOf(row).fraud), 'number'],
    ['Share', (row) => <strong>{share(countsOf(row))}</strong>, 'number'],
    ['Verdicts', (row) => <Bar parts={parts(countsOf(row))} />, 'wide-bar'],
  ];
}

export function OutcomesView() {
  const { run, params } = usePlace();
  const questions = questionsOf(useConnection().status);
  // It opens on the list that she has been judging.
  const [first] = useState(() => lastFilters.get().question ?? opening(questions));
  const named = (name?: string) => questions.find((each) => each.name === name);
  const question = named(params.question) ?? (run ? questionOfRun(questions, run) : named(first)) ?? questions[0];
  return (
    <div className="view">
      <QuestionTabs
        name={question.name}
        linkTo={(name) => link('outcomes', undefined, { question: name, records: params.records })}
      />
      <Outcomes run={run ?? question.latest?.run ?? question.name} question={question.name} />
    </div>
  );
}

function Outcomes({ run, question }: { run: string; question: string }) {
  const { params } = usePlace();
  const { status } = useConnection();
  const which = params.records === 'arrived' ? 'arrived' : 'listed';
  const query = useApi('GET /v1/results/{run}/outcomes', { path: { run } }, { every: 15_000, patient: true });
  return (
    <Loaded query={query} className="view">
      {({ nights, ranks, ownListOnly, all, lacks }) => {
        const bands = [
          ...ranks.map(({ firstRank, lastRank, counts }) => ({
            name: `${count(firstRank)}–${count(lastRank)}`,
            counts,
          })),
          ...(ownListOnly.records ? [{ name: 'Own list only', counts: ownListOnly }] : []),
        ];
        return (
          <>
            <section className="card" id="outcomes">
              <div className="title">
                <h1>How {me().bank}’s listed records were judged</h1>
                <small>Over the last {plural(nights.length, 'night')}, without provisional lists</small>
              </div>
              {lacks && <p className="notice warn">These counts are short. {lacks}</p>}
              <Facts>
                <Fact name="Distinct records">{count(all.records)}</Fact>
                <Fact name="Judged">{count(judged(all))}</Fact>
                <Fact name="Fraud" note={`${share(all)} of those judged`}>
                  {count(all.fraud)}
                </Fact>
                <Fact name="Bad data">{count(all.badData)}</Fact>
                <Fact name="Benign">{count(all.benign)}</Fact>
              </Facts>
              <p className="legend hint">
                <span>
                  <Bar parts={{ fraud: 1 }} /> Fraud
                </span>
                <span>
                  <Bar parts={{ 'bad-data': 1 }} /> Bad data
                </span>
                <span>
                  <Bar parts={{ benign: 1 }} /> Benign
                </span>
                <span>
                  <Bar parts={{}} /> Not judged
                </span>
                <span>Share: fraud among the judged.</span>
              </p>
            </section>
            <div className="halves">
              <Card title="By rank" id="by-rank">
                <Table
                  label="Outcomes by rank"
                  rows={bands}
                  columns={[
                    ['Rank', (band) => band.name, 'bank'],
                    ...columns((band: { counts: Counts }) => band.counts),
                  ]}
                />
                <Hint>Each record counts once, at the best rank that it had.</Hint>
              </Card>
              <Card title="By night" id="by-night">
                <Table
                  label="Outcomes by night"
                  rows={nights}
                  columns={[
                    [
                      'Night',
                      (night) => <a href={listLink(status, { run: night.run, question })}>{day(night.at)}</a>,
                      'bank',
                    ],
                    ...columns((night: Schemas['Night']) => night[which]),
                  ]}
                />
                <div className="controls">
                  <Select
                    id="night-records"
                    label="Count"
                    value={which}
                    options={[
                      ['listed', 'All records on that night’s list'],
                      ['arrived', 'Only those that were new that night'],
                    ]}
                    onChange={(records) => adjust({ records })}
                  />
                </div>
              </Card>
            </div>
          </>
        );
      }}
    </Loaded>
  );
}
