import { call } from '../api/client';
import { useAction, useApi } from '../api/queries';
import type { Run } from '../api/types';
import { score } from '../ui/format';
import { Failure } from '../ui/forms';
import { Loaded } from '../ui/Loaded';
import { Fact, Facts, Hint } from '../ui/parts';

/** Scores a record that the list lacks, on the list's own snapshot so that the two compare. */
export function PooledScore({ id, run }: { id: string; run: string }) {
  const query = useApi('GET /v1/runs/{run}', { path: { run } }, { every: false });
  return <Loaded query={query}>{(asked) => <Offer id={id} run={asked} />}</Loaded>;
}

function Offer({ id, run: { snapshot, neighbors, without, neighborsBefore } }: { id: string; run: Run }) {
  const ask = useAction(() => call('POST /v1/scores', { body: { id, snapshot, neighbors, neighborsBefore } }));
  if (without) {
    return (
      <p id="pooled-score" className="hint">
        A single pooled score is against all records of all banks, so it doesn’t compare with this list, which leaves
        out {without.join(', ')}.
      </p>
    );
  }
  return (
    <div id="pooled-score" aria-busy={ask.isPending} aria-live="polite">
      {ask.data ? (
        <>
          <Facts>
            <Fact name="Pooled score">{score(ask.data.score)}</Fact>
          </Facts>
          <Hint>
            Exact, on snapshot {ask.data.snapshot}
            {neighborsBefore && ', against the older records'}. Logged as a disclosure in run {ask.data.run}.
          </Hint>
        </>
      ) : (
        <>
          <button type="button" id="score" onClick={() => ask.run()}>
            {ask.isPending ? 'Asking all banks…' : 'Get its pooled score'}
          </button>
          <Hint>This sends its values, without its id, to all banks, and is logged as a disclosure.</Hint>
          <Failure text={ask.error?.message} />
        </>
      )}
    </div>
  );
}
