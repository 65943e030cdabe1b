import { me } from '../api/session';
import type { Row, Schemas } from '../api/types';
import { CaseLink } from '../record/Attributes';
import { drafts, stateOf } from '../record/drafts';
import { ChangeChip, LateChip, VerdictChip } from '../record/labels';
import { RecordLink, recordRow } from '../record/RecordLink';
import { saving } from '../record/saving';
import { count, score } from '../ui/format';
import { Chip, Id, Typed } from '../ui/parts';
import { type Column, Table } from '../ui/Table';
import { type Filter, showAllBanks } from './Filters';

interface Props {
  review: Schemas['Review'];
  filter: Filter;
  openId?: string;
  colleaguesOn: (id: string) => string[];
}

/** More would crowd the table. The record's panel has all. */
const ATTRIBUTES_SHOWN = 3;

const attributeColumn = (name: string, index: number): Column<Row> => [
  name,
  ({ attributes = {} }) =>
    Object.hasOwn(attributes, name) && <CaseLink attribute={name} value={attributes[name] ?? ''} />,
  index ? 'attribute roomy' : 'attribute',
];

/** Past the shared list, a record has a rank only among its own bank's. */
function rankOf({ change, rank, bankRank, previousRank, previousBankRank = 0 }: Row) {
  if (rank) return count(rank);
  if (bankRank && change !== 'dropped')
    return <small title="Its rank in your bank’s own list">own {count(bankRank)}</small>;
  return <small>was {previousRank ? count(previousRank) : `own ${count(previousBankRank)}`}</small>;
}

export function Rows({ review, filter, openId, colleaguesOn }: Props) {
  const { bank } = me();
  const unsaved = drafts.use();
  const busy = saving.use();
  const own = (row: Row) => row.bank === bank;
  const mine = !filter.bank || filter.bank === bank;

  function verdict(row: Row) {
    const draft = own(row) ? unsaved.find(({ id }) => id === row.id) : undefined;
    if (draft && busy.includes(row.id)) return <Chip tone="plain">Saving…</Chip>;
    if (draft?.decision) return <span className="error">{stateOf(draft)}</span>;
    return (
      <>
        {row.verdict && <VerdictChip kind={row.verdict.verdict} />} {draft && <small>Draft</small>}
      </>
    );
  }

  function drivers(row: Row) {
    const [first, ...others] = row.drivers?.map(({ name }) => name) ?? [];
    if (first) {
      return (
        <Typed>
          {first}
          <span className="roomy">{others.map((name) => `, ${name}`).join('')}</span>
          {others.length > 0 && <span className="tight"> +{others.length}</span>}
        </Typed>
      );
    }
    return own(row) && row.change !== 'dropped' && review.explanations === 'pending' && '…';
  }

  return (
    <Table
      label="Records"
      rows={review.rows}
      keyOf={(row) => `${row.bank}/${row.id}`}
      propsOf={(row) =>
        own(row) ? { ...recordRow(row.id, openId), className: filter.bank ? 'opens' : 'opens own' } : {}
      }
      empty={
        review.run.recordsInWindow === 0 ? (
          'No bank has a record with an event time in this window.'
        ) : (
          <>
            No record matches these filters.{' '}
            <button type="button" className="link" onClick={showAllBanks}>
              Show the whole list
            </button>
          </>
        )
      }
      columns={[
        ['Rank', rankOf, 'number'],
        !filter.bank && ['Bank', (row) => row.bank, 'bank'],
        [
          'Id',
          (row) => (own(row) ? <RecordLink id={row.id} colleagues={colleaguesOn(row.id)} /> : <Id>{row.id}</Id>),
          'ids',
        ],
        ...(mine ? review.attributes.slice(0, ATTRIBUTES_SHOWN).map(attributeColumn) : []),
        [filter.change === 'dropped' ? 'Last score' : 'Score', (row) => score(row.score ?? 0), 'number'],
        mine &&
          review.attributes.length < 2 && [
            'Own-bank',
            (row) => row.ownBankScore !== undefined && score(row.ownBankScore),
            'number roomy',
          ],
        ['Change', (row) => (row.late ? <LateChip /> : <ChangeChip change={row.change} />), 'change'],
        mine && ['Driven by', drivers, 'drivers'],
        mine && ['Verdict', verdict, 'verdicts'],
      ]}
    />
  );
}
