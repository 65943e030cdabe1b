import { type RefObject, useEffect, useRef, useState } from 'react';
import { flushSync } from 'react-dom';
import { call } from '../api/client';
import { me } from '../api/session';
import { store } from '../api/store';
import type { Row } from '../api/types';
import { adjust } from '../shell/place';
import { hold, leadsAway, shortcutName } from '../ui/keys';
import type { Filter } from './Filters';

export const PAGE = 100;

const RETRY_MS = 1000;

/** The rest of the bank's own list follows the shared one, and dropped records come after all listed ones. */
function order({ change, rank, bankRank, previousRank, previousBankRank = 0 }: Row) {
  if (change !== 'dropped') return rank ?? 1e6 + (bankRank ?? 0);
  return previousRank ? 2e6 + previousRank : 3e6 + previousBankRank;
}

/** Her step past the first or last record. Keys that follow it are not meant for that one, also after a reload. */
const beyond = store<{ run: string; id?: string; backward: boolean } | null>(null, 'beyond');

/** That step, while she stays on its record. Leaving ends it, and a `request` for the next record too. */
function useEnd(run: string, openId: string | undefined, request?: RefObject<AbortController | null>) {
  const stepped = beyond.use();
  const end = stepped?.run === run && stepped.id === openId ? stepped : undefined;

  useEffect(() => {
    if (stepped && !end) beyond.set(null);
  });

  useEffect(() => {
    // A click or a link says where she means to be, which a step under way must not overrule.
    const stop = () => {
      request?.current?.abort();
      beyond.set(null);
    };
    const clicked = (event: Event) =>
      leadsAway(event) && !(event.target as Element).closest('#step, #step-back') && stop();
    addEventListener('click', clicked, true);
    addEventListener('popstate', stop);
    return () => {
      removeEventListener('click', clicked, true);
      removeEventListener('popstate', stop);
      request?.current?.abort();
    };
  }, [request]);

  return end;
}

const wayBack = (openId: string | undefined, backward: boolean) =>
  openId ? ` Keys judge nothing until you go back with ${shortcutName(backward ? 'j' : 'k')}.` : '';

/**
 * Steps through the ids that a view shows beside a record. Every such view needs it, even with none: after a step
 * that did nothing, the next verdict would replace the open record's.
 */
export function useStepsAmong(view: string, ids: string[], openId: string | undefined, atEnd: string) {
  const end = useEnd(view, openId);
  function step(backward: boolean) {
    if (openId && end && end.backward !== backward) return beyond.set(null);
    const place = openId ? ids.indexOf(openId) : -1;
    const next = openId && place < 0 ? undefined : ids[place + (backward ? -1 : 1)];
    if (next) adjust({ id: next });
    else beyond.set({ run: view, id: openId, backward });
  }
  return { step, pastEnd: !!end, message: end && atEnd + wayBack(openId, end.backward) };
}

interface Page {
  run: string;
  filter: Filter;
  offset: number;
  /** Absent until this page has come. */
  rows?: Row[];
}

/** The next own record, if this page is sure to hold it. Verdicts on earlier pages can push rows off its start. */
function nextOnPage({ offset, rows = [] }: Page, from: Row | undefined, backward: boolean) {
  const ahead = rows.filter((row) => !from || (backward ? order(row) < order(from) : order(row) > order(from)));
  const adjoins = !from || ahead.length < rows.length || (!backward && offset === 0);
  return adjoins ? ahead.filter((row) => row.bank === me().bank).at(backward ? -1 : 0) : undefined;
}

/** Goes from one own record to the next: at once within the page, and by asking the gateway past its end. */
export function useSteps(shown: Page, openId: string | undefined) {
  const { run, filter, offset, rows } = shown;
  const page = JSON.stringify([filter, offset]);
  // Under "None yet" a record leaves the page when it is judged, and the next step still starts from its place.
  const [last, setLast] = useState<{ page: string; row: Row }>();
  const [asking, setAsking] = useState<{ failure?: string }>();
  const request = useRef<AbortController>(null);
  const end = useEnd(run, openId, request);
  const listed = rows?.find((row) => row.bank === me().bank && row.id === openId);
  if (listed && (listed !== last?.row || page !== last.page)) setLast({ page, row: listed });
  const row = listed ?? (last?.row.id === openId ? last?.row : undefined);

  /** Keeps trying, since later keys are meant for the record that it finds. */
  async function ask(backward: boolean, signal: AbortSignal) {
    while (!signal.aborted) {
      try {
        const query = { ...filter, id: openId, backward };
        return await call('GET /v1/results/{run}/next', { path: { run }, query }, { signal });
      } catch (error) {
        if (signal.aborted) break;
        setAsking({ failure: `${(error as Error).message} The page keeps trying.` });
        await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
      }
    }
    return undefined;
  }

  async function stepFar(backward: boolean) {
    const release = hold();
    request.current = new AbortController();
    const { signal } = request.current;
    setAsking({});
    const step = await ask(backward, signal);
    request.current = null;
    flushSync(() => {
      setAsking(undefined);
      if (!step || signal.aborted) return;
      if (!step.row) return beyond.set({ run, id: openId, backward });
      const start = step.offset - (step.offset % PAGE);
      setLast({ page: JSON.stringify([filter, start]), row: step.row });
      adjust({ id: step.row.id, offset: start ? String(start) : undefined });
    });
    release();
  }

  function step(backward: boolean) {
    if (request.current) return;
    if (openId && end && end.backward !== backward) return beyond.set(null);
    const placed = !openId || (row && page === last?.page);
    const near = placed && nextOnPage(shown, row, backward);
    if (near) adjust({ id: near.id });
    else void stepFar(backward);
  }

  const ended = end && `No more of your records pass the filters.${wayBack(openId, end.backward)}`;
  return { row, step, leaving: !!asking, pastEnd: !!end, message: asking?.failure ?? ended };
}
