import { download } from '../api/client';
import { useApi } from '../api/queries';
import { me } from '../api/session';
import type { Schemas } from '../api/types';
import { useStepsAmong } from '../list/steps';
import { SharingLink } from '../record/Attributes';
import { Lookup } from '../record/Lookup';
import { VerdictChip } from '../record/labels';
import { OnItsList } from '../record/OnItsList';
import { usePresence } from '../record/presence';
import { RecordLink, recordRow } from '../record/RecordLink';
import { StepButtons, StepMessage, useStepKeys } from '../record/Steps';
import { answered, newest } from '../record/saving';
import { WorkBar } from '../record/WorkBar';
import { adjust, type Params, useOffset, usePlace } from '../shell/place';
import { Exports } from '../ui/Exports';
import { plural, score, time } from '../ui/format';
import { Field, Form } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Hint, Id, Typed } from '../ui/parts';
import { type Column, Pager, Table } from '../ui/Table';

type Found = Schemas['StoredRow'];

const PAGE = 100;
const MOST = 10_000;
const ATTRIBUTES_SHOWN = 3;

/** Each request makes all of the bank's machines search, and is logged. */
const ONCE = { every: false, patient: true } as const;

/** The bank's stored records with an attribute's value, or those nearest to a record. */
export function SearchView() {
  const { id, attribute = '', value = '', near = '' } = usePlace().params;
  const [offset, turn] = useOffset();
  const shares = !near && !!attribute && !!value;
  const sharing = useApi(
    'GET /v1/find',
    { query: { attribute, value, offset, limit: PAGE } },
    { ...ONCE, enabled: shares },
  );
  const nearest = useApi('GET /v1/neighbors', { query: { id: near } }, { ...ONCE, enabled: !!near });
  const rows = near ? nearest.data?.neighbors : sharing.data?.records;
  const total = sharing.data?.total;
  const attributes = useApi('GET /v1/schema', {}, { every: 60_000 }).data?.attributes;
  const colleaguesOn = usePresence(id);
  const ids = rows?.map((row) => row.id) ?? [];
  const { step, pastEnd, message } = useStepsAmong('search', ids, id, 'This page has no further record.');
  useStepKeys(step);
  const search = (data: FormData) =>
    adjust({ ...(Object.fromEntries(data) as Params), near: undefined, offset: undefined });
  return (
    <div className="desk">
      <div className="panes">
        <section className="card table-pane" id="search">
          <div className="controls filters">
            <h1 className="wide">{me().bank}’s stored records</h1>
            {!!attributes?.length && (
              <Form key={`${attribute}=${value}`} onSubmit={search}>
                <Field label="With the">
                  <select id="search-attribute" name="attribute" defaultValue={attribute}>
                    {attributes.map((name) => (
                      <option key={name}>{name}</option>
                    ))}
                  </select>
                </Field>
                <Field label="Value">
                  <input id="search-value" name="value" required defaultValue={value} />
                </Field>
                <button type="submit" className="primary">
                  Search
                </button>
              </Form>
            )}
          </div>
          {near && (
            <>
              <div className="controls">
                <strong id="search-title" className="wide">
                  Nearest to <Id>{near}</Id>
                </strong>
                <Exports save={(format) => download('GET /v1/neighbors/export', { query: { id: near, format } })} />
              </div>
              <Loaded query={nearest} className="fill">
                {(found) => <Rows rows={found.neighbors} attributes={found.attributes} colleaguesOn={colleaguesOn} />}
              </Loaded>
            </>
          )}
          {shares && (
            <>
              <div className="controls">
                <strong id="search-title" className="wide">
                  {total === undefined ? 'Records' : plural(total, 'record')} with the {attribute}{' '}
                  <Typed>{value}</Typed>
                  {!!total && total > MOST && ', of which the newest 10,000 can be shown'}
                </strong>
                <Exports save={(format) => download('GET /v1/find/export', { query: { attribute, value, format } })} />
              </div>
              <Loaded query={sharing} className="fill">
                {(found) => <Rows rows={found.records} attributes={found.attributes} colleaguesOn={colleaguesOn} />}
              </Loaded>
              <Pager
                offset={offset}
                size={PAGE}
                total={total && Math.min(total, MOST)}
                busy={sharing.isPending}
                onTurn={turn}
              />
            </>
          )}
          {!near && !shares && (
            <Hint>Search by an attribute, or open a record and follow it up. Nothing leaves the bank.</Hint>
          )}
        </section>
        <div className={id ? 'side open' : 'side'}>
          <Lookup run="latest" />
          <StepMessage text={message} />
          {id ? (
            <OnItsList
              key={id}
              id={id}
              colleagues={colleaguesOn(id)}
              stored={ids.includes(id)}
              pastEnd={pastEnd}
              steps={<StepButtons step={step} />}
            />
          ) : (
            <aside className="card panel overview" aria-label="Record">
              <Hint>Choose a record to see and judge it. Each search is in the access log.</Hint>
            </aside>
          )}
          <WorkBar />
        </div>
      </div>
    </div>
  );
}

function Rows({
  rows,
  attributes,
  colleaguesOn,
}: {
  rows: Found[];
  attributes: string[];
  colleaguesOn: (id: string) => string[];
}) {
  const { id } = usePlace().params;
  answered.use();
  // A search is not repeated, so only this tells of her own verdicts since.
  const verdictOf = (row: Found) => newest(row.id, { verdict: row.verdict, revision: row.verdictRevision }).verdict;
  return (
    <Table
      label="Records"
      rows={rows}
      keyOf={(row) => row.id}
      propsOf={(row) => recordRow(row.id, id)}
      empty="The bank stores no such record."
      columns={[
        ['Id', (row) => <RecordLink id={row.id} colleagues={colleaguesOn(row.id)} />, 'ids'],
        rows[0]?.distance !== undefined && ['Distance', (row) => score(row.distance ?? 0), 'number'],
        ['Time', (row) => row.time && time(row.time), 'bank'],
        ...attributes
          .slice(0, ATTRIBUTES_SHOWN)
          .map(
            (name, index): Column<Found> => [
              name,
              (row) =>
                Object.hasOwn(row.attributes, name) && (
                  <SharingLink attribute={name} value={row.attributes[name] ?? ''} />
                ),
              index ? 'attribute roomy' : 'attribute',
            ],
          ),
        ['Verdict', (row) => verdictOf(row) && <VerdictChip kind={verdictOf(row)?.verdict} />, 'verdicts'],
      ]}
    />
  );
}
