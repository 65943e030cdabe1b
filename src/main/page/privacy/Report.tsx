import { download } from '../api/client';
import { useAction } from '../api/queries';
import { Failure, Field, Form } from '../ui/forms';
import { Card, Hint } from '../ui/parts';

export function Report() {
  const save = useAction((data: FormData) => {
    const day = (name: string) => String(data.get(name)) || undefined;
    return download('GET /v1/disclosures/report', { query: { since: day('since'), until: day('until') } });
  });
  return (
    <Card title="Report" id="report">
      <Form onSubmit={save.run}>
        <Field label="From the start of">
          <input name="since" type="date" />
        </Field>
        <Field label="To the start of">
          <input name="until" type="date" />
        </Field>
        <button type="submit" id="save-report" aria-busy={save.isPending}>
          Export CSV
        </button>
      </Form>
      <Failure text={save.error?.message} />
      <Hint>
        Each record that left, to whom, for which question, who asked, and whether its id left too. Days are in UTC.
      </Hint>
    </Card>
  );
}
