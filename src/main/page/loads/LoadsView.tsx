import { useApi } from '../api/queries';
import { me } from '../api/session';
import { useConnection } from '../shell/connection';
import { useOffset } from '../shell/place';
import { bytes, count, time } from '../ui/format';
import { Loaded } from '../ui/Loaded';
import { Card, Chip, Fact, Facts, Id } from '../ui/parts';
import { Pager, Table } from '../ui/Table';
import { Uploader } from './Uploader';

const PAGE = 30;

export const LoadsView = () => (
  <div className="view">
    <Storage />
    {me().may('loader') && <Uploader />}
    <Loads />
  </div>
);

function Storage() {
  const { status, current } = useConnection();
  const { storage } = status;
  const machines = storage.machines.filter((machine) => !machine.retired);
  const down = machines.filter((machine) => !machine.up).map((machine) => machine.name);
  return (
    <section className="card" id="storage">
      <div className="title">
        <h1>{status.bank}’s storage</h1>
        {current ? (
          <Chip tone={storage.survivable ? 'good' : 'bad'}>{storage.survivable ? 'Can' : 'Cannot'} lose a machine</Chip>
        ) : (
          <Chip tone="plain">Unknown</Chip>
        )}
        <small>{storage.summary}</small>
      </div>
      <Facts>
        <Fact name="Machines up" note={down.length > 0 && `down: ${down.join(', ')}`}>
          {machines.length - down.length} of {machines.length}
        </Fact>
        <Fact name="Position">{count(storage.position)}</Fact>
        <Fact name="Stored">{bytes(storage.bytes)}</Fact>
      </Facts>
    </section>
  );
}

function Loads() {
  const [offset, turn] = useOffset();
  const query = useApi('GET /v1/loads', { query: { offset, limit: PAGE + 1 } }, { paged: true });
  return (
    <Card title="Loads" id="loads">
      <Loaded query={query}>
        {({ loads }) => (
          <Table
            label="Receipts"
            rows={loads.slice(0, PAGE)}
            keyOf={(load) => String(load.position)}
            columns={[
              ['Acknowledged', (load) => load.at && time(load.at)],
              ['Key', (load) => <Id>{load.key}</Id>],
              ['Rows', (load) => count(load.rows), 'number'],
              ['New', (load) => count(load.new ?? 0), 'number'],
              ['Replaced', (load) => count(load.replaced ?? 0), 'number'],
              ['Deleted', (load) => count(load.deleted ?? 0), 'number'],
              ['Position', (load) => count(load.position ?? 0), 'number'],
            ]}
          />
        )}
      </Loaded>
      <Pager
        open
        offset={offset}
        size={PAGE}
        total={offset + (query.data?.loads.length ?? 0)}
        busy={query.isPlaceholderData}
        onTurn={turn}
      />
    </Card>
  );
}
