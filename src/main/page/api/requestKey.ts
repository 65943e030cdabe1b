import { hasStatus } from './client';
import { store } from './store';

/** A kind of change that is asked for again under the same key after a lost answer, so that it can't be doubled. */
export function keyedChange<What>(kind: string) {
  const last = store<{ what: What; key: string } | null>(null, `unanswered.${kind}`);
  return {
    /** The last request, while its outcome is not known. Its form starts from it. */
    unanswered: () => last.get()?.what,
    /** After another change, the same request means something new. */
    forget: () => last.set(null),
    async once<T>(what: What, change: (key: string) => Promise<T>) {
      const before = last.get();
      const retried = !!before && JSON.stringify(before.what) === JSON.stringify(what);
      const key = retried ? before.key : crypto.randomUUID();
      last.set({ what, key });
      try {
        const result = await change(key);
        last.set(null);
        return { result, retried };
      } catch (error) {
        if (hasStatus(error, 400)) last.set(null);
        throw error;
      }
    },
  };
}
