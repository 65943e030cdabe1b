import { useAction } from '../api/queries';
import type { Schemas } from '../api/types';
import { time } from '../ui/format';
import { Failure } from '../ui/forms';
import { Hint } from '../ui/parts';
import { changePolicy } from './edits';

const QUESTION = 'Grant a night? One more cap of this bank’s records may then leave at once.';

/** When the next cap is due, and the auditors' way to give one sooner. */
export function NextNight({ nextNightAt, nightGranted, revision }: Schemas['Status']) {
  const change = useAction(
    (seen: { grantNight: boolean; revision: number }) => changePolicy({ grantNight: seen.grantNight }, seen.revision),
    'GET /v1/policy',
    'GET /v1/policy/changes',
  );
  const due = nextNightAt ? `Its cap is due at ${time(nextNightAt)}.` : 'Its cap is ready.';
  return (
    <>
      <p id="night-state" role="status">
        {nightGranted ? 'It is granted, and has its own cap however soon it comes.' : due}
      </p>
      <button
        type="button"
        id="grant-night"
        disabled={change.isPending}
        onClick={() => (nightGranted || confirm(QUESTION)) && change.run({ grantNight: !nightGranted, revision })}
      >
        {nightGranted ? 'Take the grant back' : 'Grant a night'}
      </button>
      <Failure text={change.error?.message} />
      <Hint>
        The bank gives one cap in 24 hours, or in 12 to the schedule. A sooner night shares the last. Beside a schedule,
        a grant serves only the schedule and the consortium’s operator.
      </Hint>
    </>
  );
}
