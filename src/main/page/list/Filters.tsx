import { useRef } from 'react';
import { download } from '../api/client';
import { me } from '../api/session';
import { store } from '../api/store';
import type { Schemas } from '../api/types';
import { CHANGES, VERDICT_OPTIONS } from '../record/labels';
import { leaveField, useCursor } from '../shell/cursor';
import { adjust, type Params, usePlace } from '../shell/place';
import { Exports as Buttons } from '../ui/Exports';
import { count } from '../ui/format';
import { Field, Form, Select } from '../ui/forms';
import { Typed } from '../ui/parts';

const ALL_BANKS = '*';
const NO_CASE = { attribute: undefined, value: undefined };
const SELECTIONS = { listed: 'Listed', ...CHANGES };

export type Filter = ReturnType<typeof filterOf>;

/** The address's filters, as the API takes them. An analyst starts with her own bank. */
export function filterOf({ bank = me().bank, change = 'listed', verdict = '', attribute = '', value = '' }: Params) {
  return { bank: bank === ALL_BANKS ? '' : bank, change, verdict, attribute, value };
}

/** Cases are made of the bank's own listed records. Under any other filter, the page shows rows. */
export const hasCases = ({ bank, change }: Filter) => (!bank || bank === me().bank) && change !== 'dropped';

/** Lifts those other filters. */
export const forCases = ({ change }: Params) => ({
  bank: undefined,
  change: change === 'dropped' ? undefined : change,
});

export const showAllBanks = () =>
  narrow({ bank: ALL_BANKS, change: undefined, verdict: undefined, by: undefined, ...NO_CASE });

const narrow = (params: Params) => adjust({ ...params, offset: undefined, cases: undefined });

export function Filters({ filter, review }: { filter: Filter; review: Schemas['Review'] }) {
  const own = me().bank;
  const others = review.run.banks.map(({ bank }) => bank).filter((bank) => bank !== own);
  const banks: [string, string][] = [
    [own, own],
    [ALL_BANKS, 'All banks'],
    ...others.map((bank): [string, string] => [bank, bank]),
  ];
  return (
    <div className="controls filters">
      <Select
        id="filter-bank"
        label="Bank"
        value={filter.bank || ALL_BANKS}
        options={banks}
        onChange={(bank) => narrow({ bank })}
      />
      <fieldset className="segments">
        <legend>Since last night</legend>
        {(Object.keys(SELECTIONS) as (keyof typeof SELECTIONS)[]).map((change) => (
          <button
            key={change}
            type="button"
            id={`change-${change}`}
            aria-pressed={filter.change === change}
            onClick={() => narrow({ change })}
          >
            {SELECTIONS[change]} <small>{count(review.counts[change])}</small>
          </button>
        ))}
      </fieldset>
      <Select
        id="filter-verdict"
        label="Verdict"
        value={filter.verdict}
        options={[['', 'Any'], ['none', 'None yet'], ...VERDICT_OPTIONS]}
        onChange={(verdict) => narrow({ verdict })}
      />
      <CaseFilters filter={filter} attributes={review.attributes} />
    </div>
  );
}

function CaseFilters({ filter, attributes }: { filter: Filter; attributes: string[] }) {
  const { params } = usePlace();
  const by = (hasCases(filter) && params.by) || '';
  if (!attributes.length) return null;
  return (
    <>
      <Select
        id="group-by"
        label="Group by"
        value={by}
        options={[['', 'Nothing'], ...attributes.map((name): [string, string] => [name, name])]}
        onChange={(name) => narrow({ by: name, ...(name && forCases(params)), ...NO_CASE })}
      />
      {filter.value ? (
        <button
          type="button"
          id="leave-case"
          title="Remove this filter"
          onClick={() => adjust({ ...NO_CASE, offset: undefined })}
        >
          <span className="excerpt">
            ✕ {filter.attribute}: <Typed>{filter.value}</Typed>
          </span>
        </button>
      ) : (
        by && <FindCase by={by} />
      )}
    </>
  );
}

/** A value that she has begun to type. */
const sought = store('', 'sought');

function FindCase({ by }: { by: string }) {
  const field = useRef<HTMLInputElement>(null);
  const cursor = useCursor(field);
  function find(data: FormData) {
    leaveField(field.current);
    sought.set('');
    narrow({ attribute: by, value: String(data.get('value')), bank: undefined });
  }
  return (
    <Form onSubmit={find}>
      <Field label={`Find a ${by}`}>
        <input
          id="find-case"
          name="value"
          type="search"
          size={14}
          required
          ref={field}
          defaultValue={sought.get()}
          onChange={({ target }) => sought.set(target.value)}
          {...cursor}
        />
      </Field>
    </Form>
  );
}

export const Exports = ({ run, filter }: { run: string; filter: Filter }) => (
  <Buttons
    save={(format) => download('GET /v1/results/{run}/export', { path: { run }, query: { ...filter, format } })}
  />
);
