import { ApiError } from './client';
import { store } from './store';

/** After this, pressing again is a new wish and no retry. */
const RETRY_MS = 10 * 60_000;

/** The last change, while its outcome is not known. */
const unsure = store<{ name: string; key: string; at: number } | null>(null, 'unsure');

/** After another change, the same request means something new. */
export const forgetKey = () => unsure.set(null);

/** Asks for the same thing under the same key after a lost answer, so that it can't be doubled. */
export async function once<T>(what: unknown, change: (key: string) => Promise<T>) {
  const name = JSON.stringify(what);
  const last = unsure.get();
  const key = last?.name === name && Date.now() - last.at < RETRY_MS ? last.key : crypto.randomUUID();
  const keep = () => unsure.set({ name, key, at: Date.now() });
  keep();
  try {
    const result = await change(key);
    forgetKey();
    return { result, retried: key === last?.key };
  } catch (error) {
    if (error instanceof ApiError && error.status === 400) forgetKey();
    else keep();
    throw error;
  }
}
