import { useRef } from 'react';
import { useApi } from '../api/queries';
import type { VerdictKind } from '../api/types';
import { DraftState } from '../record/DraftState';
import { type CaseName, caseId, drafts } from '../record/drafts';
import { decideCase, writeNote } from '../record/judging';
import { KINDS, VERDICTS } from '../record/labels';
import { saving } from '../record/saving';
import { useCursor } from '../shell/cursor';
import { link } from '../shell/place';
import { plural } from '../ui/format';
import { Field } from '../ui/forms';
import { type Case, Verdicts } from './Cases';

/** What a new verdict would replace, if anything. */
function warning({ verdicts, notes }: Case) {
  const judged = Object.values(verdicts).reduce((sum, each) => sum + each, 0);
  const written = Object.entries(notes).map(([author, records]) => `${plural(records, 'note')} by ${author}`);
  const lost = written.length ? ` That also replaces ${written.join(', ')}, which then only the history keeps.` : '';
  return judged ? `Replace the verdict on ${plural(judged, 'record')} of this case?${lost}` : undefined;
}

/** One verdict for all the bank's listed records with a value, whatever the other filters hide. */
export function CaseVerdict(name: CaseName) {
  const { run, attribute, value } = name;
  const id = caseId(name);
  const draft = drafts.use().find((each) => each.id === id);
  const busy = saving.use().includes(id);
  const field = useRef<HTMLInputElement>(null);
  const cursor = useCursor(field);
  const { data, error } = useApi(
    'GET /v1/results/{run}/cases',
    { path: { run }, query: { attribute, value, by: attribute } },
    { every: 3000 },
  );
  const shown = data?.cases[0];
  // The note doesn't wait for the case, or what she types would go to another field.
  if (data && !shown && !draft) return null;

  function judge(verdict: VerdictKind, seen: Case) {
    const question = warning(seen);
    if (!question || confirm(question)) decideCase(id, verdict, seen.etag);
  }

  return (
    <section className="judge case" id="case" aria-label="Case" aria-busy={busy}>
      <div className="byline" role="status">
        {shown ? (
          <>
            <strong>A case of {plural(shown.records, 'listed record')}</strong> <Verdicts of={shown} />{' '}
            <a id="all-stored" href={link('search', undefined, { attribute, value })}>
              All stored
            </a>
          </>
        ) : (
          <small>{data ? 'No listed record has this value.' : (error?.message ?? 'Loading…')}</small>
        )}
      </div>
      <div className="choices">
        <Field label="Note for all of them" wide>
          <input
            id="case-note"
            ref={field}
            value={draft?.note ?? ''}
            onChange={(event) => writeNote(id, event.target.value)}
            {...cursor}
          />
        </Field>
        {KINDS.map((kind) => (
          <button
            key={kind}
            type="button"
            id={`case-${kind}`}
            className={VERDICTS[kind].tone}
            aria-pressed={!!shown && shown.verdicts[kind] === shown.records}
            disabled={!shown}
            onClick={() => shown && judge(kind, shown)}
          >
            {VERDICTS[kind].text}
          </button>
        ))}
      </div>
      <DraftState draft={draft} busy={busy} />
    </section>
  );
}
