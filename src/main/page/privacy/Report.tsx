import { download } from '../api/client';
import { useAction } from '../api/queries';
import { count } from '../ui/format';
import { Failure, Field, Form } from '../ui/forms';
import { Card, Hint, Notice } from '../ui/parts';

/** Stands beside every export of the log, since a CSV file has no place to say it. */
export const LostEntries = ({ entries }: { entries?: number }) =>
  entries ? (
    <Notice tone="warn" title="Exports may be short.">
      The bank has lost {count(entries)} entries of this log with its data, so more may have left than they show.
    </Notice>
  ) : null;

export function Report({ lostEntries }: { lostEntries?: number }) {
  const save = useAction((data: FormData) => {
    const day = (name: string) => String(data.get(name)) || undefined;
    return download('GET /v1/disclosures/report', { query: { since: day('since'), until: day('until') } });
  });
  return (
    <Card title="Report" id="report">
      <LostEntries entries={lostEntries} />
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
