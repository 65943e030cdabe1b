import { useState } from 'react';
import { call } from '../api/client';
import { useAction } from '../api/queries';
import { me } from '../api/session';
import type { Row } from '../api/types';
import { adjust } from '../shell/place';
import type { Filter } from './Filters';

export const PAGE = 100;

/** Dropped records come after all listed ones. */
const order = (row: Row) => row.rank ?? 1e6 + (row.previousRank ?? 0);

interface Page {
  run: string;
  filter: Filter;
  offset: number;
  /** Absent until this page has come. */
  rows?: Row[];
}

/** Goes from one own record to the next: at once within the page, and by asking the gateway past its end. */
export function useSteps({ run, filter, offset, rows }: Page, openId: string | undefined) {
  const own = rows?.filter((row) => row.bank === me().bank) ?? [];
  const page = JSON.stringify([filter, offset]);
  // Under "None yet" a record leaves the page when it is judged, and the next step still starts from its place.
  const [last, setLast] = useState<{ page: string; row: Row }>();
  const [endOf, setEndOf] = useState<string>();
  const listed = own.find((row) => row.id === openId);
  if (listed && (listed !== last?.row || page !== last.page)) setLast({ page, row: listed });
  const row = listed ?? (last?.row.id === openId ? last?.row : undefined);

  const far = useAction(async (backward: boolean) => {
    const step = await call('GET /v1/results/{run}/next', {
      path: { run },
      query: { ...filter, id: openId, backward },
    });
    if (!step.row) return setEndOf(openId ?? '');
    const start = step.offset - (step.offset % PAGE);
    setLast({ page: JSON.stringify([filter, start]), row: step.row });
    adjust({ id: step.row.id, offset: start ? String(start) : undefined });
  });

  function step(backward: boolean) {
    if (far.isPending) return;
    const from = row && page === last?.page ? order(row) : undefined;
    const ahead = openId
      ? own.filter((each) => from !== undefined && (backward ? order(each) < from : order(each) > from))
      : own;
    const near = ahead.at(backward ? -1 : 0);
    setEndOf(undefined);
    far.reset();
    if (near) adjust({ id: near.id });
    else far.run(backward);
  }

  const ended = endOf === (openId ?? '') ? 'No more of your records pass the filters.' : undefined;
  return { row, step, leaving: far.isPending, message: far.error?.message ?? ended };
}
