import { useState } from 'react';
import { call, isUnanswered } from '../api/client';
import { amend, useAction, useApi } from '../api/queries';
import type { Schemas } from '../api/types';
import { useOffset } from '../shell/place';
import { count, time } from '../ui/format';
import { Failure, Field, Form, Select, WholeNumber } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Card, Hint, Typed } from '../ui/parts';
import { Pager, Table } from '../ui/Table';
import { describe } from './AgreedQuestions';

type Policy = Schemas['Policy'];
type Setting = Exclude<keyof Policy, 'agreed'>;

const PAGE = 20;

/** Each setting's label, and what holds while it is not set. */
const SETTINGS: Record<Setting, [label: string, unset: string]> = {
  cap: ['Cap: records in 24 hours', 'Default'],
  allowance: ['Allowance: new records in 24 hours', 'The cap'],
  budget: ['Budget: records in 30 days', 'No limit'],
  points: ['Points answered in 24 hours', 'No limit'],
  scores: ['Single scores for each member', 'Default'],
  memberRuns: ['Members’ runs to join', 'None'],
  anySchema: ['New schemas', 'Auditors agree to each'],
};

const LIMITS = ['cap', 'allowance', 'budget', 'points', 'scores'] as const;

const MEMBER_RUNS: [string, string][] = [
  ['none', 'None'],
  ['standing', 'A standing question on a new snapshot'],
  ['any', 'Any'],
];

const ANY_SCHEMA: [string, string][] = [
  ['false', 'Auditors agree to each'],
  ['true', 'Agree to any'],
];

/** Sends only what was edited, so that it can't undo a colleague's change to another setting. */
export function PolicyForm({ policy, defaultCap, revision }: Schemas['Status']) {
  const [edits, setEdits] = useState<Partial<Record<Setting, string>>>({});
  const save = useAction(
    async () => {
      const limits = LIMITS.filter((name) => edits[name]).map((name) => [name, Number(edits[name])]);
      const body = {
        ...Object.fromEntries(limits),
        memberRuns: edits.memberRuns,
        anySchema: edits.anySchema === undefined ? undefined : edits.anySchema === 'true',
        reset: LIMITS.filter((name) => edits[name] === ''),
      };
      const saved = await call('PATCH /v1/policy', { query: { replaces: revision }, body });
      amend('GET /v1/policy', () => saved);
      setEdits({});
    },
    'GET /v1/policy',
    'GET /v1/policy/changes',
  );
  const edited = Object.keys(edits).length > 0;
  const edit = (name: Setting, value: string) => setEdits({ ...edits, [name]: value });
  function whenEmpty(name: Setting) {
    if (name === 'cap' && defaultCap) return `Default: ${count(defaultCap)}`;
    // Only a trial's set-up lifts the allowance to the cap. Emptying it brings its default back.
    return name === 'allowance' && edits.allowance === '' ? 'Default' : SETTINGS[name][1];
  }
  return (
    <>
      <Form onSubmit={() => edited && save.run()}>
        <fieldset className="controls options" disabled={save.isPending}>
          {LIMITS.map((name) => (
            <Field key={name} label={SETTINGS[name][0]}>
              <WholeNumber
                id={`policy-${name}`}
                placeholder={whenEmpty(name)}
                value={edits[name] ?? policy[name] ?? ''}
                onChange={(event) => edit(name, event.target.value)}
              />
            </Field>
          ))}
          <Select
            id="policy-member-runs"
            label={SETTINGS.memberRuns[0]}
            value={edits.memberRuns ?? policy.memberRuns}
            options={MEMBER_RUNS}
            onChange={(value) => edit('memberRuns', value)}
          />
          <Select
            id="policy-any-schema"
            label={SETTINGS.anySchema[0]}
            value={edits.anySchema ?? String(policy.anySchema)}
            options={ANY_SCHEMA}
            onChange={(value) => edit('anySchema', value)}
          />
        </fieldset>
        <button type="submit" id="save-policy" className="primary" aria-disabled={!edited}>
          Save
        </button>
        <span id="policy-outcome" role="status">
          {isUnanswered(save.error)
            ? 'Not confirmed: it may be in force. Save again to be sure.'
            : edited
              ? 'Not saved yet.'
              : save.isSuccess && 'Saved.'}
        </span>
      </Form>
      <Failure text={save.error?.message} />
      <Hint>
        Empty a limit to return it to its default. The cap’s is a tenth of the bank, from 5,000 to 100,000, and the
        allowance’s is 2,000. Runs that are not agreed share the allowance, and five times as much in 30 days. A run
        that would pass a limit ends incomplete for all banks.
      </Hint>
    </>
  );
}

function differences({ before, after }: Schemas['Change']) {
  const text = (name: Setting, value?: string | number | boolean) => {
    if (typeof value === 'boolean') {
      return value ? 'Agree to any' : SETTINGS[name][1];
    }
    return typeof value === 'number' ? count(value) : (value ?? SETTINGS[name][1]);
  };
  const changed = (Object.keys(SETTINGS) as Setting[]).filter((name) => before[name] !== after[name]);
  const only = (one: Policy, other: Policy) =>
    one.agreed.map(describe).filter((question) => !other.agreed.map(describe).includes(question));
  return (
    [
      ...changed.map((name) => `${SETTINGS[name][0]}: ${text(name, before[name])} → ${text(name, after[name])}`),
      ...only(after, before).map((question) => `Agreed: ${question}`),
      ...only(before, after).map((question) => `Withdrawn: ${question}`),
    ].join('; ') || 'Nothing'
  );
}

export function PolicyChanges() {
  const [offset, turn] = useOffset('changes');
  const query = useApi('GET /v1/policy/changes', { query: { offset, limit: PAGE } }, { paged: true });
  return (
    <Card title="Changes of policy" id="policy-changes">
      <Loaded query={query}>
        {({ changes }) => (
          <Table
            label="Changes"
            rows={changes}
            columns={[
              ['When', ({ at }) => (at ? time(at) : 'Not recorded'), 'bank'],
              ['By', ({ by }) => <Typed>{by ?? 'Not recorded'}</Typed>],
              ['What', differences],
            ]}
          />
        )}
      </Loaded>
      <Pager offset={offset} size={PAGE} total={query.data?.total ?? 0} busy={query.isPlaceholderData} onTurn={turn} />
    </Card>
  );
}
