import { hasStatus, isPassing, isUnanswered } from './client';
import { store } from './store';

/** Changes that are safe to repeat. Each is remembered, also through a reload, until it is answered. */
export function unansweredChanges<Change>(kind: string, subjectOf: (change: Change) => string) {
  const open = store<Change[]>([], `unanswered.${kind}`);
  const others = (change: Change) => open.get().filter((each) => subjectOf(each) !== subjectOf(change));
  const forget = (change: Change) => open.set(others(change));
  const has = (change: Change) => others(change).length < open.get().length;
  return {
    use: open.use,
    has,
    forget,
    async send<T>(change: Change, request: () => Promise<T>) {
      const repeats = has(change);
      open.set([...others(change), change]);
      try {
        const answer = await request();
        forget(change);
        return answer;
      } catch (error) {
        // A repeat that was not even looked at says nothing of the first try.
        if (!(repeats ? isPassing(error) || hasStatus(error, 401) : isUnanswered(error))) forget(change);
        throw error;
      }
    },
  };
}
