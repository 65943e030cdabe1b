import { download } from '../api/client';
import { useAction, useApi } from '../api/queries';
import { me } from '../api/session';
import { adjust, link, type Params, useOffset, usePlace } from '../shell/place';
import { time } from '../ui/format';
import { Failure, Field, Form, WholeNumber } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Chip, Hint, Id, Typed } from '../ui/parts';
import { Pager, Table } from '../ui/Table';

const PAGE = 50;

/** The start of a day, or of a later one, in the reader's time zone. */
function midnight(date: string | undefined, daysLater: number) {
  const start = new Date(`${date}T00:00`);
  start.setDate(start.getDate() + daysLater);
  return Number.isNaN(start.getTime()) ? undefined : start.toISOString();
}

const filterOf = ({ who, run, action, from, to }: Params) => ({
  who,
  run,
  action,
  since: midnight(from, 0),
  until: midnight(to, 1),
});

/** The access log. */
export function ReadersView() {
  const { who, run, action, from, to } = usePlace().params;
  const filter = filterOf({ who, run, action, from, to });
  const [offset, turn] = useOffset();
  const query = useApi(
    'GET /v1/access-log',
    { query: { ...filter, offset, limit: PAGE + 1 } },
    { paged: true, patient: true, every: 10_000 },
  );
  const save = useAction((asked: Params) => download('GET /v1/access-log/export', { query: filterOf(asked) }));

  /** An export searches too, so the form, the table and the file always agree. */
  function search(data: FormData) {
    const { exporting, ...asked } = Object.fromEntries(data) as Params;
    adjust({ ...asked, offset: undefined });
    if (exporting) save.run(asked);
  }

  return (
    <section className="card" id="readers">
      <h1>Who viewed or exported a list at {me().bank}</h1>
      <Hint>
        Every export and search is logged. Reading a list is logged once an hour for each person, list and gateway.
      </Hint>
      <Form key={JSON.stringify(filter)} onSubmit={search}>
        <Field label="Who">
          <input id="reader" name="who" defaultValue={who} />
        </Field>
        <Field label="Run">
          <WholeNumber name="run" defaultValue={run} />
        </Field>
        <Field label="Action">
          <select name="action" defaultValue={action}>
            <option value="">Any</option>
            <option value="view">View</option>
            <option value="export">Export</option>
            <option value="search">Search</option>
          </select>
        </Field>
        <Field label="From">
          <input name="from" type="date" defaultValue={from} />
        </Field>
        <Field label="To">
          <input name="to" type="date" defaultValue={to} />
        </Field>
        <button type="submit" className="primary">
          Search
        </button>
        <button type="submit" id="export-log" name="exporting" value="csv" className="end" aria-busy={save.isPending}>
          Export CSV
        </button>
      </Form>
      <Failure text={save.error?.message} />
      <Loaded query={query}>
        {({ entries }) => (
          <Table
            label="Access log"
            rows={entries.slice(0, PAGE)}
            empty="No entry matches."
            columns={[
              ['When', ({ at }) => time(at), 'bank'],
              ['Who', ({ name }) => <Typed>{name}</Typed>],
              [
                'Action',
                (entry) =>
                  entry.action === 'export' ? (
                    <Chip tone="warn">Export</Chip>
                  ) : (
                    <Chip tone="plain">{entry.action === 'search' ? 'Search' : 'View'}</Chip>
                  ),
              ],
              ['List', (entry) => entry.run && <a href={link('runs', entry.run)}>Run {entry.run}</a>, 'bank'],
              ['Token or session', ({ account }) => <Id>{account}</Id>],
              ['Address', ({ address }) => address],
              ['Filters', (entry) => <Typed>{entry.query?.replaceAll('&', ', ')}</Typed>],
            ]}
          />
        )}
      </Loaded>
      <Pager
        open
        offset={offset}
        size={PAGE}
        total={offset + (query.data?.entries.length ?? 0)}
        busy={query.isPlaceholderData}
        onTurn={turn}
      />
    </section>
  );
}
