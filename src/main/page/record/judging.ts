// What an analyst has typed or decided is a draft from the first key until the bank has acknowledged it. So it
// survives another record, a failed request, a reload and a change of gateway.
import { ApiError, call, hasStatus } from '../api/client';
import { amend, refresh } from '../api/queries';
import { me, session } from '../api/session';
import { store } from '../api/store';
import type { Verdict, VerdictKind } from '../api/types';
import { inTurn, waiting } from '../ui/keys';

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

/** Her last change, once it is acknowledged. */
export const done = store<{ draft: Draft; after?: Verdict } | null>(null, 'done');

/** The record of her last change. Answers may come in another order. */
let latest: string | undefined;

const requests = new Map<string, Promise<void>>();

/** What her changes left, and the revision that each replaced. */
const acknowledged = store<Record<string, { verdict?: Verdict; replaced: number }>>({});

/** The verdict that stands, given one that may have been read before her last change to the record. */
export function newest(id: string, read?: Verdict) {
  const own = acknowledged.get()[id];
  return own && (read?.revision ?? 0) <= own.replaced ? own.verdict : read;
}

/** A change builds on the one before, so it waits for the record's request, and later keys wait with it. */
function afterSave(id: string, standing: Verdict | undefined, change: (standing?: Verdict) => void) {
  const request = requests.get(id);
  if (request) inTurn(request, () => change(newest(id, standing)));
  else change(standing);
}

export function warnOfUnsavedWork() {
  addEventListener('beforeunload', (event) => (drafts.get().length || waiting.get().length) && event.preventDefault());
}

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

export function decide(id: string, decision: Decision, read?: Verdict) {
  afterSave(id, read, (standing) => {
    const start = decision === 'removed' ? { ...blank(id, standing), note: '' } : blank(id, standing);
    change({ ...(draftOn(id) ?? start), decision }, standing);
  });
}

/** Saves a changed note, if the record has her verdict to go with it. */
export function saveNote(id: string, read?: Verdict) {
  afterSave(id, read, (standing) => {
    const draft = draftOn(id);
    const decision = draft?.decision ?? blank(id, standing).before?.verdict;
    if (draft && decision) change({ ...draft, decision }, standing);
  });
}

export const replace = (draft: Draft, standing: Verdict) =>
  change({ ...draft, replaces: standing.revision, before: standing });

/** Takes the last change back by making another, so the history shows both. One that failed is only shown. */
export function undo(show: (id: string) => void) {
  const id = latest ?? done.get()?.draft.id;
  if (id === undefined) return;
  afterSave(id, undefined, () => {
    const last = done.get();
    if (last) {
      const { before } = last.draft;
      change({
        id,
        decision: before?.verdict ?? 'removed',
        note: before?.note ?? draftOn(id)?.note ?? last.draft.note,
        replaces: last.after?.revision ?? 0,
        before: last.after,
      });
    }
    if (draftOn(id)) show(id);
  });
}

function change(draft: Draft, standing?: Verdict) {
  latest = draft.id;
  done.set(null);
  keep({ ...draft, failure: undefined });
  if (!clashes(draft, standing)) send(draft.id);
}

/** Sends every verdict that is still unconfirmed. The bank refuses one that would replace a colleague's. */
export function sendAll() {
  for (const { id } of drafts.get()) send(id);
}

async function request({ id, note, replaces }: Draft, decision: Decision) {
  const query = { id, bank: me().bank, replaces };
  if (decision === 'removed') return call('DELETE /v1/verdicts', { query: { ...query, keepNotes: true } });
  const over = length(note) - NOTE_CHARACTERS;
  if (over > 0) throw new ApiError(400, `The note is too long by ${over} of its characters.`);
  return call('PUT /v1/verdicts', { query, body: { verdict: decision, note } });
}

/** One request at a time for a record. */
export function send(id: string) {
  const sent = draftOn(id);
  if (!sent?.decision || requests.has(id)) return;
  const { token } = session.get();
  const settle = (outcome: { verdict?: Verdict } | Error) => {
    requests.delete(id);
    saving.set([...requests.keys()]);
    if (session.get().token !== token) return;
    if (outcome instanceof Error) fail(id, outcome);
    else acknowledge(sent, outcome.verdict);
  };
  requests.set(id, request(sent, sent.decision).then(settle, settle));
  saving.set([...requests.keys()]);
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
  acknowledged.set({ ...acknowledged.get(), [id]: { verdict: answer, replaced: sent.replaces } });
  if ((latest ?? id) === id) done.set({ draft: sent, after });
  // A note that no verdict holds, such as one typed during the request, stays a draft.
  const { note } = draftOn(id) ?? sent;
  if (note === (after?.note ?? '')) discard(id);
  else keep({ id, note, replaces: after?.revision ?? 0, before: after });
}
