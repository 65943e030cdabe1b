import { hasStatus, isPassing } from './client';
import { store } from './store';

interface Request<What> {
  what: What;
  key: string;
  etag?: string;
  /** Another request has followed it. */
  earlier?: boolean;
}

interface Rules<What> {
  /** A request repeats one with the same subject. */
  subjectOf?: (what: What) => unknown;
  /** Whether a repeat's refusal shows that its key is of no more use. */
  isSpent?: (error: Error, key: string) => boolean;
}

/** A kind of change that is asked for again under the same key after a lost answer, so that it can't be doubled. */
export function keyedChange<What>(kind: string, rules: Rules<What> = {}) {
  const { subjectOf = (what) => what, isSpent = (error) => hasStatus(error, 400) } = rules;
  const open = store<Request<What>[]>([], `keyed.${kind}`);
  const find = (what: What) =>
    open.get().find((each) => JSON.stringify(subjectOf(each.what)) === JSON.stringify(subjectOf(what)));
  const without = (key?: string) => open.get().filter((each) => each.key !== key);
  /** Then the same request means something new. */
  const forget = (key?: string) => open.set(without(key));
  return {
    /** All requests whose outcomes are not known. */
    use: open.use,
    get: open.get,
    find,
    forget,
    /** The last request, while its outcome is not known. Its form starts from it. */
    unanswered: () => open.get().find((each) => !each.earlier)?.what,
    /** A repeat also keeps its first etag, so that it overrules nothing that came in between. */
    async once<T>(what: What, change: (key: string, etag?: string) => Promise<T>, seen?: string) {
      const before = find(what);
      const { key, etag } = before ?? { key: crypto.randomUUID(), etag: seen };
      open.set([...without(key).map((each) => ({ ...each, earlier: true })), { what, key, etag }]);
      try {
        const result = await change(key, etag);
        forget(key);
        return { result, retried: !!before };
      } catch (error) {
        // A browser's own repeat may be turned away because the first request is still at work.
        if (before ? isSpent(error as Error, key) : !isPassing(error)) forget(key);
        throw error;
      }
    },
  };
}
