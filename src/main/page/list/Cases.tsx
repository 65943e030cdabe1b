import { useApi } from '../api/queries';
import type { Schemas } from '../api/types';
import { CaseLink } from '../record/Attributes';
import { KINDS, VERDICTS } from '../record/labels';
import { useOffset } from '../shell/place';
import { count, plural, score } from '../ui/format';
import { Loaded } from '../ui/Loaded';
import { Chip, Hint } from '../ui/parts';
import { Pager, Table } from '../ui/Table';
import type { Filter } from './Filters';
import { PAGE } from './steps';

export type Case = Schemas['Case'];

export const Verdicts = ({ of: { verdicts, records } }: { of: Case }) =>
  KINDS.filter((kind) => verdicts[kind]).map((kind) => (
    <Chip key={kind} tone={VERDICTS[kind].tone}>
      {VERDICTS[kind].text}
      {verdicts[kind] !== records && ` ${count(verdicts[kind] ?? 0)} of ${count(records)}`}
    </Chip>
  ));

/** The bank's listed records, grouped by an attribute. */
export function Cases({ run, by, filter }: { run: string; by: string; filter: Filter }) {
  const [offset, turn] = useOffset('cases');
  const { bank: _, ...narrowed } = filter;
  const query = useApi(
    'GET /v1/results/{run}/cases',
    { path: { run }, query: { ...narrowed, by, offset, limit: PAGE } },
    { paged: true, every: 3000 },
  );
  const { data } = query;
  return (
    <>
      <Loaded query={query} className="fill">
        {({ cases }) => (
          <Table
            label="Cases"
            rows={cases}
            keyOf={({ value }) => value}
            empty="No case matches these filters."
            columns={[
              [`By ${by}`, ({ value }) => <CaseLink attribute={by} value={value} />],
              ['Records', ({ records }) => count(records), 'number'],
              [
                'First rank',
                ({ rank, bankRank }) => (bankRank ? <small>own {count(bankRank)}</small> : count(rank)),
                'number',
              ],
              ['Top score', (each) => score(each.score), 'number'],
              ['Verdict', (each) => <Verdicts of={each} />, 'verdicts'],
            ]}
          />
        )}
      </Loaded>
      {!!data?.withoutValue && (
        <Hint>
          In no case: {plural(data.withoutValue, 'record')} without a {by}.
        </Hint>
      )}
      <Pager offset={offset} size={PAGE} total={data?.total} busy={query.isPlaceholderData} onTurn={turn} />
    </>
  );
}
