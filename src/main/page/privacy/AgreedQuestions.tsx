import { call } from '../api/client';
import { amend, useAction } from '../api/queries';
import type { Schemas } from '../api/types';
import { count } from '../ui/format';
import { Failure, Field, Form, numberIn, WholeNumber } from '../ui/forms';
import { Hint } from '../ui/parts';
import { Table } from '../ui/Table';

type Agreed = Schemas['Agreed'];

export const describe = ({ top, neighbors, windowHours, method }: Agreed) =>
  `The top ${count(top)} of ${windowHours ? `a window of ${count(windowHours)} hours` : 'all records'}, ` +
  `with ${count(neighbors)} neighbors, by ${method === 'classic' ? 'the classic method' : 'the ladder'}`;

export function AgreedQuestions({ agreed, revision }: { agreed: Agreed[]; revision: number }) {
  const change = useAction(
    async (body: { agree: Agreed[] } | { withdraw: Agreed[] }) => {
      const saved = await call('PATCH /v1/policy', { query: { replaces: revision }, body });
      amend('GET /v1/policy', () => saved);
    },
    'GET /v1/policy',
    'GET /v1/policy/changes',
  );
  const agree = (data: FormData) => {
    const question = {
      top: Number(data.get('top')),
      neighbors: Number(data.get('neighbors')),
      windowHours: numberIn(data, 'hours'),
      method: String(data.get('method')),
    };
    change.run({ agree: [question] });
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
              <button type="button" className="link withdraw" onClick={() => change.run({ withdraw: [question] })}>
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
      <Hint>
        Each may draw on the cap for one snapshot and window in 12 hours. All other runs, also the operator’s and the
        schedule’s, share the allowance.
      </Hint>
    </>
  );
}
