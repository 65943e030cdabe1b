import { count } from '../ui/format';
import { Id, Notice } from '../ui/parts';
import { type Receipt, standingUndo } from './receipts';
import { loading } from './upload';

const AGAIN = 'send the same file again: it is applied only once.';

function outcome(load: Receipt | undefined, loads: Receipt[]) {
  if (!load) return ['warn', 'Not confirmed.', `may have been applied. To be sure, ${AGAIN}`] as const;
  const applied = `was applied at position ${count(load.position ?? 0)}`;
  if (standingUndo(load.position, loads)) return ['warn', 'Taken back.', `${applied}, and then undone.`] as const;
  if (load.confirmed) return ['good', 'Acknowledged.', `got no receipt at first, but ${applied}.`] as const;
  return ['warn', 'Not confirmed.', `${applied}. Wait for the link to the coordinators, or ${AGAIN}`] as const;
}

/** What the list of loads tells of each upload that got no receipt. */
export const UnansweredUploads = ({ loads }: { loads: Receipt[] }) =>
  loading.use().map(({ key, what }) => {
    const [tone, title, text] = outcome(
      loads.find((load) => load.key === key),
      loads,
    );
    const dismiss = () => confirm(`If you send ${what.name} again, it is then applied anew.`) && loading.forget(key);
    return (
      <Notice key={key} tone={tone} title={title}>
        <Id>{what.name}</Id> {text}{' '}
        <button type="button" className="link" onClick={dismiss}>
          Dismiss
        </button>
      </Notice>
    );
  });
