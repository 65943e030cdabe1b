import { useApi } from '../api/queries';
import type { Run } from '../api/types';
import { link } from '../shell/place';
import { Loaded } from '../ui/Loaded';
import { StatusChip } from './tally';

/** The runs that were asked together with one. Each ends by itself. */
export function Group({ run }: { run: Run }) {
  const query = useApi(
    'GET /v1/runs/{run}/group',
    { path: { run: run.run } },
    { every: ({ lists }) => Object.values(lists).some(({ status }) => status === 'running') && 1000 },
  );
  return (
    <div id="group">
      <Loaded query={query}>
        {({ lists }) =>
          Object.entries(lists)
            .filter(([, other]) => other.run !== run.run)
            .map(([name, other]) => {
              const goesOn = other.status === 'running' && run.status !== 'running';
              return (
                <p key={name} className={goesOn ? 'notice warn' : 'hint'}>
                  <a href={link('runs', other.run)}>Run {other.run}</a>, “{name}”, was asked with it.{' '}
                  {goesOn ? 'That goes on, and may disclose records.' : <StatusChip run={other} />}
                </p>
              );
            })
        }
      </Loaded>
    </div>
  );
}
