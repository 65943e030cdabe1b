import type { Row, Schemas } from '../api/types';
import { count, number, percent, score } from '../ui/format';
import { Bar, Chip, Fact, Facts, Hint, Typed, Value } from '../ui/parts';
import { Table } from '../ui/Table';
import { ChangeChip, LateChip } from './labels';

const Features = ({ label, features }: { label: string; features: Schemas['FeatureValue'][] }) => (
  <Table
    label={label}
    rows={features}
    empty="Its nearest neighbors are all equal to it."
    columns={[
      [label, (feature) => <Typed>{feature.name}</Typed>, 'feature'],
      ['Value', ({ value, text }) => <Value value={value} text={text} />, 'number'],
      ['Neighbors', (feature) => number(feature.typical), 'number'],
      [
        'Share',
        ({ share }) => (
          <>
            <Bar parts={{ own: share }} />
            <span className="share">{percent(share)}</span>
          </>
        ),
        'number',
      ],
    ]}
  />
);

function place({ rank, bankRank }: Row) {
  if (rank) return `Rank ${count(rank)}`;
  return bankRank ? `Rank ${count(bankRank)} in this bank’s own list` : 'Not on this list';
}

/** The panel may be all that is on the screen, so it says itself what its list lacks. */
export const Standing = ({ record: { row, provisional, absentBanks } }: { record: Schemas['OwnRecord'] }) => (
  <p className="standing">
    <ChangeChip change={row.change} /> {row.late && <LateChip />} {place(row)}
    {row.previousRank && `, before ${count(row.previousRank)}`}{' '}
    {absentBanks && (
      <Chip tone="warn">
        {provisional ? 'Provisional, without' : 'Without'} {absentBanks.join(', ')}
      </Chip>
    )}
  </p>
);

interface Props {
  record: Schemas['OwnRecord'];
  /** A long list has no drivers for its later rows, so only a look-up shows that a record is gone. */
  lookup: 'pending' | 'failed' | 'done';
}

/** Why a record stands where it does. */
export function Evidence({ record, lookup }: Props) {
  const { row, cutoff, explanations, reason, features, provisional } = record;
  const { bankRank, rank = bankRank, score: pooled, ownBankScore: own } = row;
  return (
    <>
      <Facts>
        {rank && pooled !== undefined && (
          <Fact name={provisional ? 'Provisional score' : 'Pooled score'}>{score(pooled)}</Fact>
        )}
        <Fact name="Own-bank score">{own === undefined ? '–' : score(own)}</Fact>
        {rank && pooled !== undefined && cutoff > 0 ? (
          <Fact name="Against cut-off">{score(pooled / cutoff)} ×</Fact>
        ) : (
          <Fact name="Cut-off">{score(cutoff)}</Fact>
        )}
      </Facts>
      {!rank && own !== undefined && (
        <Hint>
          {own < cutoff
            ? 'Its own bank alone puts it below the cut-off, and pooling can only lower a score.'
            : 'Its own bank alone does not put it below the cut-off. Either all banks together do, or it is outside the list’s window.'}
        </Hint>
      )}
      {row.drivers ? (
        <Features label="Driven by" features={row.drivers} />
      ) : lookup === 'failed' ? null : (
        <Hint>
          {explanations === 'pending' || (lookup === 'pending' && !reason)
            ? 'Measuring it against this bank’s records…'
            : (reason ?? 'It is no longer stored: it was deleted or has expired.')}
        </Hint>
      )}
      {features && (
        <details id="values">
          <summary>All {features.length} values</summary>
          <Features label="Feature" features={features} />
          <Hint>
            Neighbors: the mean of its nearest records in {row.bank}. Share: the feature’s part of the squared distance
            to them.
          </Hint>
        </details>
      )}
    </>
  );
}
