import { useEffect } from 'react';
import { useApi } from '../api/queries';
import { session } from '../api/session';

const tab = crypto.randomUUID();

/** Tells the bank which record this tab shows. Returns the names of the others who have a record open. */
export function usePresence(id: string | undefined) {
  const { data, error } = useApi(
    'PUT /v1/presence',
    { body: { tab, id } },
    { every: 2000, paged: true, inBackground: true },
  );
  useEffect(() => {
    const headers = { Authorization: `Bearer ${session.get().token}` };
    // Only a request with keepalive outlives its tab. If it fails, the gateway forgets the tab a little later.
    const leave = () =>
      void fetch('/v1/presence', { method: 'PUT', headers, body: JSON.stringify({ tab }), keepalive: true }).catch(
        () => {},
      );
    addEventListener('pagehide', leave);
    return () => {
      removeEventListener('pagehide', leave);
      leave();
    };
  }, []);
  const colleagues = error ? [] : (data?.colleagues ?? []);
  return (record: string) => colleagues.filter((each) => each.id === record).map((each) => each.name);
}
