import { useEffect } from 'react';
import type { VerdictKind } from '../api/types';
import { listLink } from '../list/questions';
import { useConnection } from '../shell/connection';
import { adjust } from '../shell/place';
import { plural } from '../ui/format';
import { dropKeys, useKeys, waiting } from '../ui/keys';
import { Id, Shortcut, Typed } from '../ui/parts';
import { caseOf, drafts, stateOf } from './drafts';
import { undo, whyFinal } from './judging';
import { VerdictChip } from './labels';
import { StrayKeys } from './StrayKeys';
import { done, notUndone, saving } from './saving';
import { useTypingAnywhere } from './typing';

const SHOWN = 3;

function Subject({ id }: { id: string }) {
  const name = caseOf(id);
  return name ? <Typed>{`${name.attribute}: ${name.value}`}</Typed> : <Id>{id}</Id>;
}

/** What has been saved and what hasn't, for an analyst who has already moved on. */
export function WorkBar() {
  const busy = saving.use();
  const unsaved = drafts.use().filter(({ id }) => !busy.includes(id));
  const last = done.use();
  const keys = waiting.use().length;
  const overtaken = notUndone.use();
  useEffect(() => dropKeys, []);
  const { status } = useConnection();
  function open(id: string) {
    const name = caseOf(id);
    if (name) location.hash = listLink(status, name, { attribute: name.attribute, value: name.value });
    else adjust({ id });
  }
  const takeBack = () => undo(open);
  useKeys({ u: takeBack });
  useTypingAnywhere();
  return (
    <div className="work" id="work" role="status">
      <StrayKeys />
      {keys > 0 && <span id="keys-waiting">{plural(keys, 'key')} waiting…</span>}
      {overtaken !== null && (
        <span id="not-undone" className="error">
          Not undone on <Subject id={overtaken.id} />: {overtaken.why}.
        </span>
      )}
      {unsaved.length > 0 && (
        <span id="unsaved" className={unsaved.some((draft) => draft.decision) ? 'error' : undefined}>
          {stateOf(...unsaved)}:{' '}
          {unsaved.slice(-SHOWN).map(({ id }) => (
            <button key={id} type="button" className="link" onClick={() => open(id)}>
              <Subject id={id} />
            </button>
          ))}
          {unsaved.length > SHOWN && ` and ${unsaved.length - SHOWN} more`}
        </span>
      )}
      {busy.length > 0 ? (
        <span>Saving…</span>
      ) : (
        last && (
          <span id="saved">
            Saved{' '}
            <VerdictChip
              kind={caseOf(last.draft.id) ? (last.draft.decision as VerdictKind) : last.after.verdict?.verdict}
            />{' '}
            <Subject id={last.draft.id} />{' '}
            {!whyFinal(last.draft) && (
              <>
                <button type="button" id="undo" className="link" onClick={takeBack}>
                  Undo
                </button>
                <Shortcut of="u" />
              </>
            )}
          </span>
        )
      )}
    </div>
  );
}
