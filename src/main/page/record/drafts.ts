// What an analyst has typed or decided is a draft from the first key until the bank has acknowledged it. So it
// survives another record, a failed request, a reload and a change of gateway.
import { me } from '../api/session';
import { store } from '../api/store';
import type { Schemas, Verdict, VerdictKind } from '../api/types';
import { plural } from '../ui/format';
import { guardUnsaved } from '../ui/unsaved';

export const NOTE_CHARACTERS = 1000;

export type Decision = VerdictKind | 'removed';

/** A record's verdict as last heard. The revision counts its removals too, and is 0 before its first verdict. */
export interface Known {
  verdict?: Verdict;
  revision: number;
}

/** A draft as it was when she decided on it. */
export type Change = Pick<Draft, 'note' | 'restores'> & { decision: Decision };

export interface CaseName {
  run: string;
  attribute: string;
  value: string;
}

/** Half a surrogate pair, which no record's id can hold. */
const CASE = '\ud800';

/** What a case's draft has for an id. */
export const caseId = ({ run, attribute, value }: CaseName) => CASE + JSON.stringify({ run, attribute, value });

export const caseOf = (id: string): CaseName | undefined => (id.startsWith(CASE) ? JSON.parse(id.slice(1)) : undefined);

export interface Draft {
  /** A record's, or a `caseId`. */
  id: string;
  note: string;
  decision?: Decision;
  /** The record's revision that she has seen and means to change. The bank refuses any other. */
  replaces: number;
  /** The same for a case. */
  etag?: string;
  /** The verdict of that revision, for undo. */
  before?: Verdict;
  /** Of an undo: the note that it puts back. What she has typed besides is not sent. */
  restores?: string;
  /** Her last change, unless it was refused. The note may have been typed in since. */
  made?: Change;
  /** The unconfirmed change that the last one wrote over. An undo goes back to it, and not to `before`. */
  previous?: Change;
  /** What was sent for this draft and never answered. The bank may hold any of it. */
  unanswered?: { decision: Decision; note: string }[];
  failure?: { text: string; passing: boolean };
}

export const drafts = store<Draft[]>([], 'drafts');

for (const kind of ['record', 'case']) {
  guardUnsaved(() => {
    const { length } = drafts.get().filter(({ id }) => kind === (caseOf(id) ? 'case' : 'record'));
    return length > 0 && `your unsaved work on ${plural(length, kind)}`;
  });
}

/** The bank may hold what was sent and never answered. */
export const stateOf = (...some: Draft[]) =>
  some.some((each) => each.unanswered?.length) ? 'Not confirmed' : 'Not saved';

export const draftOn = (id: string) => drafts.get().find((draft) => draft.id === id);

export const keep = (draft: Draft) => drafts.set([...drafts.get().filter(({ id }) => id !== draft.id), draft]);

export const discard = (id: string) => drafts.set(drafts.get().filter((draft) => draft.id !== id));

/** Counts as the server does: by code points. */
export const length = (note: string) => [...note].length;

/** Names can repeat. Only what was saved before release 0.4.0 has no more than a name. */
export const isOwn = (event?: Schemas['VerdictEvent']) =>
  event?.byId ? event.byId === me().id : event?.by === me().name;

/** The draft that a record starts from. A colleague's verdict is not hers to change unasked. */
export function blank(id: string, standing?: Verdict): Draft {
  const own = isOwn(standing) ? standing : undefined;
  return { id, note: own?.note ?? '', replaces: own?.revision ?? 0, before: own };
}

/** Keeps a note without a decision, unless the verdict that it starts from has it already. */
export function keepNote(id: string, note: string, standing?: Verdict) {
  const start = blank(id, standing);
  if (note === start.note) discard(id);
  else keep({ ...start, note });
}

/** Whether an event is the work of one of the draft's own unanswered requests. */
export const cameFrom = (draft: Draft, event?: Schemas['VerdictEvent']) =>
  isOwn(event) &&
  !!draft.unanswered?.some(({ decision, note }) =>
    event?.verdict ? decision === event.verdict && note === event.note : decision === 'removed',
  );

/** Whether a verdict stands that the draft's author has not agreed to replace. */
export const clashes = (draft: Draft, standing?: Verdict): standing is Verdict =>
  !!standing && standing.revision !== draft.replaces && !cameFrom(draft, standing);
