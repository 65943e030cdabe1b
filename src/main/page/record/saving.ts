// Sends drafts to the bank, again and again until it answers, and shows what it has acknowledged.
import { useEffect } from 'react';
import { ApiError, call, hasStatus, isPassing } from '../api/client';
import { amend, refresh } from '../api/queries';
import { me, session } from '../api/session';
import { store } from '../api/store';
import type { Schemas, Verdict, VerdictKind } from '../api/types';
import {
  type CaseName,
  cameFrom,
  caseOf,
  type Decision,
  type Draft,
  draftOn,
  drafts,
  isOwn,
  type Known,
  keep,
  keepNote,
  length,
  NOTE_CHARACTERS,
} from './drafts';

const RESEND_MS = 3000;

/** The records and cases whose drafts are on their way. */
export const saving = store<string[]>([]);

/** The record or case of her last change. Answers may come in another order. */
export const latest = store<string | null>(null, 'latest');

/** Her last change, once it is acknowledged. */
export const done = store<{ draft: Draft; after: Known } | null>(null, 'saved');

/** Her last undo, if it could not be made. */
export const notUndone = store<{ id: string; why: string } | null>(null);

/** What the bank answered to her changes. */
export const answered = store<Record<string, Known>>({});

const requests = new Map<string, Promise<void>>();

export const requestFor = (id: string) => requests.get(id);

let patience = new AbortController();

/** A read may be from before her last change to the record. */
export function newest(id: string, read: Known) {
  const answer = answered.get()[id];
  return answer && answer.revision > read.revision ? answer : read;
}

/** During the work, saves wait for no answer, and stay as unconfirmed drafts. */
export async function withoutGateway(work: () => Promise<void>) {
  patience.abort();
  try {
    await work();
  } finally {
    patience = new AbortController();
  }
}

/** Sends unconfirmed verdicts whenever the gateway answers. The bank refuses one that would replace a colleague's. */
export function useResending(connected: boolean) {
  useEffect(() => {
    if (!connected) return;
    for (const { id, made } of drafts.get()) if (made) send(id);
    const timer = setInterval(() => {
      for (const { id, failure } of drafts.get()) if (failure?.passing) send(id);
    }, RESEND_MS);
    return () => clearInterval(timer);
  }, [connected]);
}

/** One request at a time for a record. */
export function send(id: string) {
  const draft = draftOn(id);
  if (!draft?.decision || requests.has(id)) return;
  if (patience.signal.aborted) return;
  const { decision, unanswered = [] } = draft;
  // What she has typed since she decided stays a draft.
  const sent = { ...draft, note: draft.made?.note ?? draft.note };
  const note = sent.restores ?? sent.note;
  const others = unanswered.filter((each) => each.decision !== decision || each.note !== note);
  // Kept before it leaves, since a reload loses the answer too.
  keep({ ...draft, unanswered: [...others, { decision, note }] });
  const { token } = session.get();
  const settle = (outcome: Known | Error) => {
    requests.delete(id);
    saving.set([...requests.keys()]);
    if (session.get().token !== token) return;
    if (outcome instanceof Error) fail(sent, outcome);
    else acknowledge(sent, outcome);
  };
  requests.set(id, deliver(sent, decision, note, patience.signal).then(settle, settle));
  saving.set([...requests.keys()]);
}

/** Returns what her change left. */
async function deliver(draft: Draft, decision: Decision, note: string, signal: AbortSignal): Promise<Known> {
  const { id } = draft;
  const write = async (replaces: number) => {
    const query = { id, bank: me().bank, replaces };
    const { verdict, revision, follows } = await (decision === 'removed'
      ? call('DELETE /v1/verdicts', { query: { ...query, keepNotes: true } }, { signal })
      : call('PUT /v1/verdicts', { query, body: { verdict: decision, note } }, { signal }));
    if (follows === replaces || (verdict && isOwn(verdict))) return { verdict, revision };
    // The answer holds a colleague's later change, which is not hers to build on. This number lies between the two.
    return { revision: replaces + 1 };
  };
  const over = length(note) - NOTE_CHARACTERS;
  if (decision !== 'removed' && over > 0) throw new ApiError(400, `The note is too long by ${over} of its characters.`);
  const ofCase = caseOf(id);
  if (ofCase) return deliverCase(ofCase, { verdict: decision as VerdictKind, note }, draft.etag, signal);
  try {
    return await write(draft.replaces);
  } catch (error) {
    const { current } = error as ApiError;
    // Only her own unanswered request is no news to her, and that made the very next revision.
    if (current?.follows !== draft.replaces || !cameFrom(draft, current)) throw error;
    if (draft.restores && !current.verdict) {
      // An erasure in her other tab looks like the removal that this one undoes.
      const { history } = await call('GET /v1/verdicts/record', { query: { id } }, { signal });
      if (history.some((event) => event.revision === draft.replaces && event.note === undefined)) throw error;
    }
    const kept = draftOn(id);
    if (kept) keep({ ...kept, replaces: current.revision });
    return write(current.revision);
  }
}

async function deliverCase(
  name: CaseName,
  body: Schemas['VerdictRequest'],
  seen: string | undefined,
  signal: AbortSignal,
) {
  const { run, ...query } = name;
  const saved = await call('PUT /v1/results/{run}/cases', { path: { run }, query, body }, { ifMatch: seen, signal });
  amend('GET /v1/results/{run}/cases', (read) => ({
    ...read,
    cases: read.cases.map((each) => (each.etag === seen && each.value === saved.value ? saved : each)),
  }));
  refresh('GET /v1/results/{run}/review', 'GET /v1/verdicts/record', 'GET /v1/verdicts');
  return { revision: 0 };
}

/** Why the bank refused a change that named an older revision. */
export function obstacle({ current }: ApiError) {
  if (!current) return 'the bank no longer has the verdict that you saw';
  const deed = current.verdict ? 'judged this record first' : 'removed the verdict or erased its notes first';
  return isOwn(current) ? `you ${deed}, perhaps in another tab` : `a colleague ${deed}`;
}

const knownFrom = (event?: Schemas['VerdictEvent']): Known => ({
  verdict: event?.verdict && (event as Verdict),
  revision: event?.revision ?? 0,
});

function fail(sent: Draft, error: Error) {
  const { id } = sent;
  const draft = draftOn(id);
  const refusal = hasStatus(error, 409) && !caseOf(id) ? (error as ApiError) : undefined;
  if (refusal) show(id, knownFrom(refusal.current));
  else refresh('GET /v1/verdicts/record', 'GET /v1/results/{run}/cases');
  if (!draft) return;
  if (refusal && sent.restores !== undefined) {
    notUndone.set({ id, why: obstacle(refusal) });
    keepNote(id, draft.note === sent.restores ? '' : draft.note);
    return;
  }
  const passing = isPassing(error);
  const refused = sent.unanswered?.length ? 'An earlier try may have been saved, but not this one' : 'Not saved';
  const text = refusal
    ? `Not saved: ${obstacle(refusal)}.`
    : `${passing ? 'Not confirmed' : refused}. ${error.message}`;
  const failure = { text, passing };
  keep(passing ? { ...draft, failure } : { ...draft, failure, unanswered: sent.unanswered, made: undefined });
}

/** Shows everywhere what the bank has answered. */
export function show(id: string, { verdict, revision }: Known) {
  const { bank } = me();
  amend('GET /v1/verdicts/record', (known) => (known.id === id ? { ...known, verdict, revision } : known));
  amend('GET /v1/results/{run}/review', (review) => ({
    ...review,
    rows: review.rows.map((row) =>
      row.bank === bank && row.id === id ? { ...row, verdict, verdictRevision: revision } : row,
    ),
  }));
  // Or the verdict on its case would be refused for one that she has not seen.
  refresh('GET /v1/verdicts', 'GET /v1/results/{run}/cases');
  answered.set({ ...answered.get(), [id]: { verdict, revision } });
}

function acknowledge(sent: Draft, after: Known) {
  const { id } = sent;
  if (!caseOf(id)) show(id, after);
  if (latest.get() === id) done.set({ draft: sent, after });
  // A note that no verdict holds, such as one typed during the request, stays a draft.
  const { note } = draftOn(id) ?? sent;
  keepNote(id, caseOf(id) && note === sent.note ? '' : note, after.verdict);
}
