// What an analyst's keys and buttons do to her drafts.
import type { Verdict, VerdictKind } from '../api/types';
import { drop, inTurn, untilMoved } from '../ui/keys';
import {
  blank,
  type Change,
  caseOf,
  clashes,
  type Decision,
  type Draft,
  discard,
  draftOn,
  isOwn,
  type Known,
  keep,
  keepNote,
} from './drafts';
import { done, latest, newest, notUndone, requestFor, send } from './saving';

/** A change builds on the one before, so it waits for the record's request, and later keys wait with it. */
function afterSave(id: string, change: () => void) {
  const request = requestFor(id);
  if (request) inTurn(request, change);
  else change();
}

export function writeNote(id: string, note: string, standing?: Verdict) {
  const start = blank(id, standing);
  const kept = draftOn(id) ?? start;
  // A new note may mend a refusal. An unconfirmed verdict must still be sent again.
  const draft = { ...kept, note, failure: kept.failure?.passing ? kept.failure : undefined };
  if (!draft.decision && note === start.note) discard(id);
  else keep(draft);
}

export function decide(id: string, decision: Decision, read: Known) {
  afterSave(id, () => {
    const known = newest(id, read);
    const start = blank(id, known.verdict);
    choose(draftOn(id) ?? (decision === 'removed' ? { ...start, note: '' } : start), decision, known);
  });
}

/** @param etag of the case as she saw it */
export function decideCase(id: string, decision: VerdictKind, etag: string) {
  afterSave(id, () => change({ ...(draftOn(id) ?? blank(id)), decision, etag }));
}

/** Saves a changed note, if the record has her verdict to go with it. */
export function saveNote(id: string, read: Known) {
  afterSave(id, () => {
    const known = newest(id, read);
    const draft = draftOn(id);
    const decision = draft?.decision ?? blank(id, known.verdict).before?.verdict;
    const made = draft?.made;
    // What changes nothing is no step for an undo to take back.
    if (made && (made.decision === 'removed' || noteOf(made) === draft.note)) send(id);
    else if (draft && decision) choose(draft, decision, known);
  });
}

/** Where she sees no verdict she replaces none, though the draft may have begun on one that is now removed. */
function choose(draft: Draft, decision: Decision, { verdict: standing, revision }: Known) {
  const start = standing ? draft : { ...draft, replaces: revision, before: undefined };
  change({ ...start, decision, restores: undefined }, standing);
}

export const replace = (draft: Draft, standing: Verdict) =>
  change({ ...draft, replaces: standing.revision, before: standing, made: undefined, previous: undefined });

/** Why no other change of hers can take this one back. */
export function whyFinal({ id, before, previous }: Draft) {
  if (caseOf(id)) return 'a case’s verdict can’t be undone. Judge it again, or its records one by one';
  if (previous || !before || isOwn(before)) return undefined;
  return `${before.by}’s verdict would come back under your name. It is in the history, and you can change yours`;
}

/** Takes the last change back by making another, so the history shows both. One that was never made is dropped. */
export function undo(show: (id: string) => void) {
  const id = latest.get();
  if (id === null) return;
  const moved = untilMoved();
  afterSave(id, () => {
    // Meanwhile she judged another record by its button, and `done` tells of that.
    if (latest.get() !== id) return drop({ key: 'u', shortcut: true });
    const last = done.get();
    const draft = draftOn(id);
    const sent = last?.draft ?? (draft?.unanswered?.length ? draft : undefined);
    const why = sent && whyFinal(sent);
    if (why) return notUndone.set({ id, why });
    if (last) {
      const { before, previous } = last.draft;
      const back = previous ? { decision: previous.decision, restores: noteOf(previous) } : backTo(before);
      const note = draft?.note ?? (back.decision === 'removed' ? last.draft.note : back.restores);
      change({ id, note, ...back, replaces: last.after.revision, before: last.after.verdict });
    } else if (draft?.previous && !caseOf(id)) {
      const { previous, note } = draft;
      const typed = isTyped(draft) || previous.decision === 'removed';
      change({
        ...draft,
        ...previous,
        restores: previous.restores,
        ...(typed && { note, restores: noteOf(previous) }),
      });
    } else if (draft?.decision && draft.unanswered?.length) {
      const { before, note } = draft;
      change({ ...draft, ...backTo(before), note: before && !isTyped(draft) ? before.note : note });
    } else if (draft?.decision) {
      keepNote(id, draft.note, draft.before);
    } else return;
    if (!moved.aborted) show(id);
  });
}

const backTo = (verdict?: Verdict) =>
  ({ decision: verdict?.verdict ?? 'removed', restores: verdict?.note ?? '' }) as const;

const noteOf = ({ decision, note, restores }: Change) => (decision === 'removed' ? '' : (restores ?? note));

/** Whether the field has a note that her last change doesn't save. */
const isTyped = ({ note, made }: Draft) => !made || note !== noteOf(made);

function change(draft: Draft, standing?: Verdict) {
  const { decision, note, restores } = draft;
  const asks = clashes(draft, standing);
  const made = decision && !asks ? { decision, note, restores } : undefined;
  latest.set(draft.id);
  done.set(null);
  notUndone.set(null);
  keep({
    ...draft,
    failure: undefined,
    made,
    previous: draft.made ?? draft.previous,
  });
  if (!asks) send(draft.id);
}
