// Sends drafts to the bank, again and again until it answers, and shows what it has acknowledged.
import { useEffect } from 'react';
import { ApiError, call, hasStatus, isPassing } from '../api/client';
import { amend, answersOf, onAnswer, refresh } from '../api/queries';
import { me, session } from '../api/session';
import { store } from '../api/store';
import type { Schemas, Verdict } from '../api/types';
import {
  cameFrom,
  type Decision,
  type Draft,
  draftOn,
  drafts,
  isOwn,
  keep,
  keepNote,
  length,
  NOTE_CHARACTERS,
} from './drafts';

const RESEND_MS = 3000;

/** The records whose drafts are on their way. */
export const saving = store<string[]>([]);

/** The record of her last change. Answers may come in another order. */
export const latest = store<string | null>(null, 'latest');

/** Her last change, once it is acknowledged. */
export const done = store<{ draft: Draft; after?: Verdict } | null>(null, 'done');

/** The record of her last undo, if a colleague's change stood in its way. */
export const notUndone = store<string | null>(null);

/** What her changes left, and the newest revision that each accounts for. */
export const acknowledged = store<Record<string, { verdict?: Verdict; revision: number }>>({});

const requests = new Map<string, Promise<void>>();

export const requestFor = (id: string) => requests.get(id);

let patience = new AbortController();

/** The verdict that stands, given one that may have been read before her last change to the record. */
export function newest(id: string, read?: Verdict) {
  const own = acknowledged.get()[id];
  return own && (read?.revision ?? 0) <= own.revision ? own.verdict : read;
}

/** A row without a verdict has no revision to show that it is newer. But `amend` drops reads from before her change. */
function sawNoVerdict(id: string) {
  const own = acknowledged.get()[id];
  if (own?.verdict) acknowledged.set({ ...acknowledged.get(), [id]: { revision: own.revision } });
}

onAnswer('GET /v1/verdicts/record', ({ id, verdict }) => verdict || sawNoVerdict(id));
onAnswer('GET /v1/results/{run}/review', ({ rows }) => {
  for (const { bank, id, verdict } of rows) if (bank === me().bank && !verdict) sawNoVerdict(id);
});

const historySeen = (id: string) => answersOf('GET /v1/verdicts/record').find((known) => known?.id === id)?.history;

/** What a record without a verdict is changed from: a colleague's removal, if she has seen one since her own changes. */
export function removalSeen(id: string) {
  const last = historySeen(id)?.[0];
  const own = acknowledged.get()[id]?.revision ?? 0;
  return last && !last.verdict && !isOwn(last) && last.revision > own ? last.revision : 0;
}

/** How far her own erasures reached. No read may have shown them yet. */
export const erasures = new Map<string, number>();

const lastErased = (history: Schemas['VerdictEvent'][] = []) =>
  history.find((event) => event.note === undefined)?.revision ?? 0;

export const erasureSeen = (id: string) => Math.max(erasures.get(id) ?? 0, lastErased(historySeen(id)));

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
    for (const { id } of drafts.get()) send(id);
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
  const settle = (outcome: Outcome | Error) => {
    requests.delete(id);
    saving.set([...requests.keys()]);
    if (session.get().token !== token) return;
    if (outcome instanceof Error) fail(sent, outcome);
    else acknowledge(sent, outcome);
  };
  requests.set(id, deliver(sent, decision, note, patience.signal).then(settle, settle));
  saving.set([...requests.keys()]);
}

interface Outcome {
  verdict?: Verdict;
  replaced: number;
}

class Erased extends ApiError {
  constructor() {
    super(409, 'The notes of this record were erased meanwhile.');
  }
}

async function deliver(draft: Draft, decision: Decision, note: string, signal: AbortSignal): Promise<Outcome> {
  const { id } = draft;
  const read = () => call('GET /v1/verdicts/record', { query: { id } }, { signal });
  const write = async (replaces: number) => {
    const query = { id, bank: me().bank, replaces };
    const { verdict } = await (decision === 'removed'
      ? call('DELETE /v1/verdicts', { query: { ...query, keepNotes: true } }, { signal })
      : call('PUT /v1/verdicts', { query, body: { verdict: decision, note } }, { signal }));
    return { verdict, replaced: replaces };
  };
  const over = length(note) - NOTE_CHARACTERS;
  if (decision !== 'removed' && over > 0) throw new ApiError(400, `The note is too long by ${over} of its characters.`);
  // The undo of a removal replaces no verdict, so `replaces` doesn't notice that the note was erased since.
  const checked = draft.restores ? await read() : undefined;
  // A note that was never confirmed is missing from the history too.
  const notes = checked?.history.map((event) => event.note);
  if (notes?.includes(undefined) && !notes.includes(note)) throw new Erased();
  try {
    return await write(draft.replaces);
  } catch (error) {
    if (!hasStatus(error, 409)) throw error;
    if (!draft.unanswered?.length) {
      // After her own erasure, the bank can't tell a new note from a late copy of the old one. This page can.
      const last = draft.replaces ? undefined : (checked ?? (await read().catch(() => undefined)))?.history[0];
      if (!last || last.verdict || !isOwn(last)) throw error;
      return write(last.revision);
    }
    const { history } = await read();
    const [last] = history;
    // Her own removal shuts out what she sent before it. This draft began after it, unless it erased notes since.
    const afterOwnRemoval = !draft.replaces && !last?.verdict && isOwn(last);
    if (!last || !(afterOwnRemoval || cameFrom(draft, last))) throw error;
    if (!cameFrom(draft, last) && lastErased(history) > (draft.erasedUpTo ?? 0)) throw new Erased();
    return write(last.revision);
  }
}

function fail(sent: Draft, error: Error) {
  const { id } = sent;
  const draft = draftOn(id);
  refresh('GET /v1/verdicts/record');
  if (!draft) return;
  const passing = isPassing(error);
  const overtaken = hasStatus(error, 409);
  if (overtaken && sent.restores !== undefined) {
    notUndone.set(id);
    keepNote(id, draft.note === sent.restores ? '' : draft.note);
    return;
  }
  const text =
    overtaken && !(error instanceof Erased)
      ? 'Not saved: a colleague judged this record first.'
      : `${passing ? 'Not confirmed' : 'Not saved'}. ${error.message}`;
  const failure = { text, passing };
  keep(passing ? { ...draft, failure } : { ...draft, failure, unanswered: sent.unanswered, made: undefined });
}

/** Shows everywhere what her change has left. */
export function showChange(id: string, { verdict, replaced }: Outcome) {
  const { bank } = me();
  amend('GET /v1/verdicts/record', (known) => (known.id === id ? { ...known, verdict } : known));
  amend('GET /v1/results/{run}/review', (review) => ({
    ...review,
    rows: review.rows.map((row) => (row.bank === bank && row.id === id ? { ...row, verdict } : row)),
  }));
  refresh('GET /v1/verdicts');
  const revision = Math.max(verdict?.revision ?? replaced, acknowledged.get()[id]?.revision ?? 0);
  acknowledged.set({ ...acknowledged.get(), [id]: { verdict, revision } });
}

function acknowledge(sent: Draft, outcome: Outcome) {
  const { id } = sent;
  const { verdict } = outcome;
  showChange(id, outcome);
  // The answer may already hold a colleague's later change, which is not hers to build on.
  if (latest.get() === id) done.set({ draft: sent, after: isOwn(verdict) ? verdict : undefined });
  // A note that no verdict holds, such as one typed during the request, stays a draft.
  keepNote(id, (draftOn(id) ?? sent).note, verdict);
}
