// What an analyst has typed or decided is a draft from the first key until the bank has acknowledged it. So it
// survives another record, a failed request, a reload and a change of gateway.
import { ApiError, call, hasStatus } from '../api/client';
import { amend, refresh } from '../api/queries';
import { me, session } from '../api/session';
import { store } from '../api/store';
import type { Verdict, VerdictKind } from '../api/types';

export const NOTE_CHARACTERS = 1000;

export type Decision = VerdictKind | 'removed';

export interface Draft {
  id: string;
  note: string;
  decision?: Decision;
  /** The revision of her own verdict that this changes, or of a colleague's that she chose to replace, or 0. */
  replaces: number;
  /** The verdict of that revision, for undo. */
  before?: Verdict;
  failure?: string;
}

export const drafts = store<Draft[]>([], 'drafts');

/** The records whose drafts are on their way. */
export const saving = store<string[]>([]);

/** The last change that was acknowledged. */
export const done = store<{ draft: Draft; after?: Verdict } | null>(null, 'done');

const draftOn = (id: string) => drafts.get().find((draft) => draft.id === id);

const keep = (draft: Draft) => drafts.set([...drafts.get().filter(({ id }) => id !== draft.id), draft]);

export const discard = (id: string) => drafts.set(drafts.get().filter((draft) => draft.id !== id));

/** Counts as the server does: by code points. */
export const length = (note: string) => [...note].length;

/** The draft that a record starts from. A colleague's verdict is not hers to change unasked. */
export function blank(id: string, standing?: Verdict): Draft {
  const own = standing?.by === me().name ? standing : undefined;
  return { id, note: own?.note ?? '', replaces: own?.revision ?? 0, before: own };
}

/** Whether a verdict stands that the draft's author has not agreed to replace. */
export const clashes = (draft: Draft, standing?: Verdict): standing is Verdict =>
  !!standing && standing.revision !== draft.replaces;

export function writeNote(id: string, note: string, standing?: Verdict) {
  const start = blank(id, standing);
  const draft = { ...(draftOn(id) ?? start), note, failure: undefined };
  if (!draft.decision && note === start.note) discard(id);
  else keep(draft);
}

export function decide(id: string, decision: Decision, standing?: Verdict) {
  const start = decision === 'removed' ? { ...blank(id, standing), note: '' } : blank(id, standing);
  const draft = { ...(draftOn(id) ?? start), decision, failure: undefined };
  keep(draft);
  if (!clashes(draft, standing)) void send(id);
}

export function replace(draft: Draft, standing: Verdict) {
  keep({ ...draft, replaces: standing.revision, before: standing, failure: undefined });
  void send(draft.id);
}

/** Takes the last change back by making another, so the history shows both. Returns its record. */
export function undo() {
  const last = done.get();
  if (!last || saving.get().length) return undefined;
  const { id, before } = last.draft;
  keep({
    id,
    decision: before?.verdict ?? 'removed',
    note: before?.note ?? draftOn(id)?.note ?? last.draft.note,
    replaces: last.after?.revision ?? 0,
    before: last.after,
  });
  void send(id);
  return id;
}

async function request({ id, note, replaces }: Draft, decision: Decision) {
  const query = { id, bank: me().bank, replaces };
  if (decision === 'removed') return call('DELETE /v1/verdicts', { query: { ...query, keepNotes: true } });
  const over = length(note) - NOTE_CHARACTERS;
  if (over > 0) throw new ApiError(400, `The note is too long by ${over} of its characters.`);
  return call('PUT /v1/verdicts', { query, body: { verdict: decision, note } });
}

/** One request at a time for a record. What she changes meanwhile is sent after it. */
export async function send(id: string) {
  const sent = draftOn(id);
  if (!sent?.decision || saving.get().includes(id)) return;
  const { token } = session.get();
  saving.set([...saving.get(), id]);
  const outcome = await request(sent, sent.decision).catch((error: Error) => error);
  saving.set(saving.get().filter((each) => each !== id));
  if (session.get().token !== token) return;
  if (outcome instanceof Error) fail(id, outcome);
  else acknowledge(sent, outcome.verdict);
}

function fail(id: string, error: Error) {
  const draft = draftOn(id);
  const unsure = hasStatus(error, 0) || hasStatus(error, 503);
  const failure = hasStatus(error, 409)
    ? 'Not saved: a colleague judged this record first.'
    : `${unsure ? 'Not confirmed' : 'Not saved'}. ${error.message}`;
  if (draft) keep({ ...draft, failure });
  refresh('GET /v1/verdicts/record');
}

function acknowledge(sent: Draft, answer?: Verdict) {
  const { id } = sent;
  const { bank, name } = me();
  // The answer may already hold a colleague's later change, which is not hers to build on.
  const after = answer?.by === name ? answer : undefined;
  amend('GET /v1/verdicts/record', (known) => (known.id === id ? { ...known, verdict: answer } : known));
  amend('GET /v1/results/{run}/review', (review) => ({
    ...review,
    rows: review.rows.map((row) => (row.bank === bank && row.id === id ? { ...row, verdict: answer } : row)),
  }));
  refresh('GET /v1/verdicts');
  done.set({ draft: sent, after });
  const now = draftOn(id) ?? sent;
  const again = now.decision !== sent.decision;
  // A note that no verdict holds, such as one typed during the request, stays a draft.
  const noteSaved = now.note === (after?.note ?? '');
  if (!again && noteSaved) return discard(id);
  keep({
    id,
    note: now.note,
    decision: again ? now.decision : undefined,
    replaces: after?.revision ?? 0,
    before: after,
  });
  void send(id);
}
