// All that a view shows is named by the address, so a link or a reload brings it back.
import { useSyncExternalStore } from 'react';

export type Params = Record<string, string | undefined>;

export interface Place {
  section: string;
  run?: string;
  params: Params;
}

function parse(hash: string): Place {
  const [, section = '', run, search] = hash.match(/^#(\w*)(?:\/(\d+))?(?:\?(.*))?$/) ?? [];
  return { section, run, params: Object.fromEntries(new URLSearchParams(search)) };
}

export function link(section: string, run?: string, params: Params = {}) {
  const search = new URLSearchParams(Object.entries(params).filter((pair): pair is [string, string] => !!pair[1]));
  return `#${section}${run ? `/${run}` : ''}${search.size ? `?${search}` : ''}`;
}

function subscribe(listener: () => void) {
  addEventListener('hashchange', listener);
  return () => removeEventListener('hashchange', listener);
}

export const here = () => parse(location.hash);

export const usePlace = () => parse(useSyncExternalStore(subscribe, () => location.hash));

/** Changes the view's parameters, without a step in the browser's history and before the next key is read. */
export function adjust(params: Params, { section = here().section, run = here().run } = {}) {
  history.replaceState(null, '', link(section, run, { ...here().params, ...params }));
  dispatchEvent(new HashChangeEvent('hashchange'));
}

/** The first row of a paged table, and the way to change it. */
export function useOffset(name = 'offset') {
  const text = usePlace().params[name] ?? '';
  const offset = /^\d{1,9}$/.test(text) ? Number(text) : 0;
  return [offset, (next: number) => adjust({ [name]: next > 0 ? String(next) : undefined })] as const;
}
