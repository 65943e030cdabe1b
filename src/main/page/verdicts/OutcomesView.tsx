import { useApi } from '../api/queries';
import { me } from '../api/session';
import type { Schemas } from '../api/types';
import { QuestionTabs } from '../list/QuestionTabs';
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
  const { question, records } = usePlace().params;
  return (
    <div className="view">
      <QuestionTabs name={question} linkTo={(name) => link('outcomes', undefined, { question: name, records })} />
      <Outcomes />
    </div>
  );
}

function Outcomes() {
  const place = usePlace();
  const { params } = place;
  const run = place.run ?? params.question ?? 'latest';
  const which = params.records === 'arrived' ? 'arrived' : 'listed';
  const query = useApi('GET /v1/results/{run}/outcomes', { path: { run } }, { every: 15_000, patient: true });
  return (
    <Loaded query={query} className="view">
      {({ nights, ranks }) => {
        const sum = (name: keyof Counts) => ranks.reduce((total, band) => total + band.counts[name], 0);
        const all = { records: sum('records'), fraud: sum('fraud'), benign: sum('benign'), badData: sum('badData') };
        return (
          <>
            <section className="card" id="outcomes">
              <div className="title">
                <h1>How {me().bank}’s listed records were judged</h1>
                <small>Over the last {plural(nights.length, 'night')}</small>
              </div>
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
                  rows={ranks}
                  columns={[
                    ['Rank', (band) => `${count(band.firstRank)}–${count(band.lastRank)}`, 'bank'],
                    ...columns((band: Schemas['RankBand']) => band.counts),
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
                      (night) => <a href={link('list', night.run, { question: params.question })}>{day(night.at)}</a>,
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
