import type { ComponentProps } from 'react';
import { useApi } from '../api/queries';
import { listLink } from '../list/questions';
import { useConnection } from '../shell/connection';
import { Loaded } from '../ui/Loaded';
import { Hint } from '../ui/parts';
import { RecordPanel } from './RecordPanel';

type Props = Pick<ComponentProps<typeof RecordPanel>, 'id' | 'colleagues' | 'stored' | 'pastEnd' | 'steps'>;

/** A record on the newest list that has it, or else beside the latest list. */
export function OnItsList(props: Props) {
  const { id } = props;
  const { status } = useConnection();
  const query = useApi('GET /v1/listing', { query: { id } }, { every: false, patient: true });
  const where = !query.isPending && (
    <Loaded query={query}>
      {({ run, question, provisional, lacks }) => (
        <Hint>
          {run ? (
            <>
              On{' '}
              <a href={listLink(status, { run, question }, { id })}>
                the {provisional && 'provisional '}list of run {run}
              </a>
              {question && `, “${question}”`}.
            </>
          ) : (
            'No recent list has it. This is its place beside the latest.'
          )}{' '}
          {lacks}
        </Hint>
      )}
    </Loaded>
  );
  return <RecordPanel {...props} run={query.data && (query.data.run ?? 'latest')} where={where} />;
}
