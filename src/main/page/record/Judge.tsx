import { useRef } from 'react';
import type { Verdict } from '../api/types';
import { useCursor } from '../shell/cursor';
import { count } from '../ui/format';
import { useKeys } from '../ui/keys';
import { Shortcut, Typed } from '../ui/parts';
import { DraftState, giveUp } from './DraftState';
import {
  blank,
  clashes,
  type Decision,
  type Draft,
  drafts,
  isOwn,
  type Known,
  length,
  NOTE_CHARACTERS,
} from './drafts';
import { VerdictLine } from './History';
import { decide, replace, saveNote, writeNote } from './judging';
import { KINDS, VERDICTS } from './labels';
import { saving } from './saving';

interface Props {
  id: string;
  known: Known;
  /** After a step past the last record, keys are meant for a record that isn't there. */
  pastEnd: boolean;
  /** The bank knows of no such record, so there is nothing to judge. */
  unknown: boolean;
}

/** The note and the verdict. They stay at the foot of the panel, however long the evidence is. */
export function Judge({ id, known, pastEnd, unknown }: Props) {
  const standing = known.verdict;
  const inert = pastEnd || unknown;
  const kept = drafts.use().find((each) => each.id === id);
  const draft = kept ?? blank(id, standing);
  const busy = saving.use().includes(id);
  const field = useRef<HTMLTextAreaElement>(null);
  const cursor = useCursor(field);
  const own = isOwn(standing) ? standing : undefined;
  const asking = !busy && draft.decision && clashes(draft, standing) ? standing : undefined;
  const choose = (decision: Decision) => decide(id, decision, known);
  const characters = length(draft.note);

  useKeys({
    ...Object.fromEntries(KINDS.map((kind) => [VERDICTS[kind].key, () => inert || choose(kind)])),
    s: () => inert || saveNote(id, known),
    r: asking && (() => inert || replace(draft, asking)),
  });

  return (
    <section className="judge" id="verdict" aria-label="Verdict">
      <div className="byline" aria-live="polite">
        {standing ? <VerdictLine event={standing} /> : <small>No verdict yet</small>}
        {standing && (
          <button type="button" id="remove-verdict" className="link end" onClick={() => choose('removed')}>
            Remove
          </button>
        )}
        {standing?.note && (!own || asking) && (
          <p className="quote">
            <Typed>{standing.note}</Typed>
          </p>
        )}
      </div>
      <textarea
        id="note"
        ref={field}
        rows={2}
        readOnly={inert}
        aria-label="Note"
        placeholder={unknown ? 'There is no record to judge.' : 'Note. Just start typing.'}
        aria-invalid={characters > NOTE_CHARACTERS}
        value={draft.note}
        onChange={(event) => writeNote(id, event.target.value, standing)}
        {...cursor}
      />
      {characters > 0.9 * NOTE_CHARACTERS && (
        <small className={characters > NOTE_CHARACTERS ? 'error' : undefined}>
          {count(characters)} of {count(NOTE_CHARACTERS)} characters
        </small>
      )}
      {asking ? (
        <Clash draft={draft} standing={asking} />
      ) : (
        <>
          <div className="choices">
            {KINDS.map((kind) => (
              <button
                key={kind}
                type="button"
                id={`verdict-${kind}`}
                className={VERDICTS[kind].tone}
                aria-pressed={standing?.verdict === kind}
                disabled={unknown}
                onClick={() => choose(kind)}
              >
                {VERDICTS[kind].text} <Shortcut of={VERDICTS[kind].key} />
              </button>
            ))}
          </div>
          <DraftState draft={kept} busy={busy} onSave={own || kept?.decision ? () => saveNote(id, known) : undefined} />
        </>
      )}
    </section>
  );
}

function Clash({ draft, standing }: { draft: Draft; standing: Verdict }) {
  const kind = draft.decision === 'removed' ? undefined : draft.decision;
  return (
    <div className="notice warn" id="clash" role="alert">
      <strong>Not saved.</strong> <Typed>{standing.by}</Typed> has judged this record {VERDICTS[standing.verdict].text}.
      <div className="choices">
        <button type="button" id="replace" onClick={() => replace(draft, standing)}>
          {kind ? `Replace with ${VERDICTS[kind].text}` : 'Remove it'} <Shortcut of="r" />
        </button>
        <button type="button" id="keep" onClick={() => giveUp(draft)}>
          Discard mine
        </button>
      </div>
    </div>
  );
}
