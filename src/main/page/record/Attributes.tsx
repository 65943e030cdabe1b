import type { Row } from '../api/types';
import { link, usePlace } from '../shell/place';
import { time } from '../ui/format';
import { Fact, Facts, Id, Typed } from '../ui/parts';

/** An attribute's value, which leads to the listed records that share it. */
export function CaseLink({ attribute, value }: { attribute: string; value: string }) {
  const { run, params } = usePlace();
  return (
    <a
      className={/.{8}\d{4}$/.test(value) ? 'excerpt numbered' : 'excerpt'}
      href={link('list', run, { ...params, attribute, value, bank: undefined, offset: undefined })}
      title={`All with the ${attribute} ${value}`}
    >
      <Typed>{value}</Typed>
    </a>
  );
}

/** The same, for all of the bank's stored records. */
export const SharingLink = ({ attribute, value }: { attribute: string; value: string }) => (
  <a href={link('search', undefined, { attribute, value })} title={`All stored records with the ${attribute} ${value}`}>
    <Typed>{value}</Typed>
  </a>
);

/** What only the record's own bank knows of it. */
export const Attributes = ({ row }: { row: Row }) =>
  (row.time || row.attributes || row.pseudonym) && (
    <div id="attributes">
      <Facts>
        {row.time && <Fact name="Time">{time(row.time)}</Fact>}
        {Object.entries(row.attributes ?? {}).map(([name, value]) => (
          <Fact key={name} name={name}>
            <SharingLink attribute={name} value={value} />
          </Fact>
        ))}
        {row.pseudonym && (
          <Fact name="Id at other banks">
            <Id>{row.pseudonym}</Id>
          </Fact>
        )}
      </Facts>
    </div>
  );
