import { Shortcut } from '../ui/parts';
import { type Draft, discard } from './drafts';
import { VERDICTS } from './labels';
import { send } from './saving';

export function giveUp({ id, note, before }: Draft) {
  if (note === (before?.note ?? '') || confirm('Discard the note that you typed?')) discard(id);
}

/** Stands under a record's or a case's verdict. */
export function DraftState({ draft, busy, onSave }: { draft?: Draft; busy: boolean; onSave?: () => void }) {
  if (!draft || busy) return <p className="draft-state hint">{busy && 'Saving…'}</p>;
  const save = draft.failure?.passing ? () => send(draft.id) : onSave;
  const kind = draft.decision === 'removed' ? 'The removal' : draft.decision && VERDICTS[draft.decision].text;
  return (
    <p className={`draft-state ${kind ? 'error' : 'hint'}`} role={kind ? 'alert' : undefined}>
      {kind ? (draft.failure?.text ?? `${kind} is not confirmed.`) : 'A draft, until saved with a verdict.'}{' '}
      {save && (
        <button type="button" id="save" className="link" onClick={save}>
          {kind ? 'Try again' : 'Save'}
        </button>
      )}{' '}
      {onSave && !kind && <Shortcut of="s" />}{' '}
      <button type="button" id="discard" className="link" onClick={() => giveUp(draft)}>
        Discard
      </button>
    </p>
  );
}
