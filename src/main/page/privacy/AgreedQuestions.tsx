import { useAction } from '../api/queries';
import type { Schemas } from '../api/types';
import { unansweredChanges } from '../api/unanswered';
import { count } from '../ui/format';
import { Failure, Field, Form, numberIn, WholeNumber } from '../ui/forms';
import { Hint, Notice } from '../ui/parts';
import { Table } from '../ui/Table';
import { changePolicy } from './edits';

type Agreed = Schemas['Agreed'];

export const describe = ({
  top,
  neighbors,
  windowHours,
  method,
  perBank,
  neighborsBeforeHours: lag,
  lateHours,
}: Agreed) =>
  `The top ${count(top)} of ${windowHours ? `a window of ${count(windowHours)} hours` : 'all records'}, ` +
  (lateHours ? `with records up to ${count(lateHours)} hours late, ` : '') +
  (perBank ? `and ${count(perBank)} for each bank, ` : '') +
  `with ${count(neighbors)} neighbors${lag === undefined ? '' : ` that end up to ${count(lag)} hours before it`}, ` +
  `by ${method === 'classic' ? 'the classic method' : 'the ladder'}`;

const RISK = 'A night that asks this may then end without a list, for all banks.';

interface Consent {
  question: Agreed;
  given: boolean;
  /** It takes the place of one with more for each bank or later records, which a mere consent would leave in force. */
  lowers?: boolean;
  /** Of the policy that she saw. */
  revision: number;
}

const unanswered = unansweredChanges<Consent>('consent', ({ question }) => describe(question));

function send(consent: Consent) {
  const { question, given, lowers, revision } = consent;
  return unanswered.send(consent, () =>
    changePolicy(
      { agree: given ? [question] : undefined, withdraw: !given || lowers ? [question] : undefined },
      revision,
    ),
  );
}

export function AgreedQuestions({ agreed, revision }: { agreed: Agreed[]; revision: number }) {
  const change = useAction(send, 'GET /v1/policy', 'GET /v1/policy/changes');
  const open = unanswered.use();
  const withdraw = (question: Agreed) =>
    confirm(`${describe(question)}. Withdraw your consent? ${RISK}`) &&
    change.run({ question, given: false, revision });
  const agree = (data: FormData) => {
    const question = {
      top: Number(data.get('top')),
      neighbors: Number(data.get('neighbors')),
      windowHours: numberIn(data, 'hours'),
      method: String(data.get('method')),
      perBank: numberIn(data, 'perBank'),
      neighborsBeforeHours: numberIn(data, 'lag'),
      lateHours: numberIn(data, 'late'),
    };
    const extras = { perBank: question.perBank, lateHours: question.lateHours };
    const { perBank = 0, lateHours = 0 } =
      agreed.find((each) => describe({ ...each, ...extras }) === describe(question)) ?? {};
    const more = [
      perBank > (question.perBank ?? 0) && `${count(perBank)} for each bank`,
      lateHours > (question.lateHours ?? 0) && `records up to ${count(lateHours)} hours late`,
    ].filter(Boolean);
    const lowers = more.length > 0;
    if (!lowers || confirm(`You have agreed to ${more.join(' and ')}. Lower that? ${RISK}`))
      change.run({ question, given: true, lowers, revision });
  };
  return (
    <>
      <Table
        label="Agreed questions"
        rows={agreed}
        keyOf={describe}
        columns={[
          ['At most', describe],
          [
            'Consent',
            (question) => (
              <button type="button" className="link withdraw" onClick={() => withdraw(question)}>
                Withdraw
              </button>
            ),
          ],
        ]}
      />
      <Form onSubmit={agree}>
        <Field label="Top">
          <WholeNumber id="agree-top" name="top" required defaultValue={1000} />
        </Field>
        <Field label="Neighbors">
          <WholeNumber id="agree-neighbors" name="neighbors" required defaultValue={50} />
        </Field>
        <Field label="Window in hours">
          <WholeNumber id="agree-hours" name="hours" placeholder="All records" />
        </Field>
        <Field label="Hours late">
          <WholeNumber id="agree-late" name="late" placeholder="None" />
        </Field>
        <Field label="For each bank">
          <WholeNumber id="agree-per-bank" name="perBank" placeholder="None" />
        </Field>
        <Field label="Neighbors end hours before">
          <WholeNumber id="agree-lag" name="lag" placeholder="All records" />
        </Field>
        <Field label="Method">
          <select name="method">
            <option value="ladder">Ladder</option>
            <option value="classic">Classic</option>
          </select>
        </Field>
        <button type="submit" id="agree">
          Agree
        </button>
      </Form>
      <Failure text={change.error?.message} />
      {!change.isPending &&
        open.map((consent) => (
          <Notice key={describe(consent.question)} tone="warn" title="Not confirmed.">
            {describe(consent.question)}: your {consent.given ? 'consent' : 'withdrawal'} may not be in force.{' '}
            <button type="button" className="link" onClick={() => change.run(consent)}>
              Try again
            </button>
          </Notice>
        ))}
      <Hint>
        Each may draw on the cap for one snapshot and window each night. All other runs, also the operator’s and the
        schedule’s, share the allowance.
      </Hint>
    </>
  );
}
