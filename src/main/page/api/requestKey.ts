import { store } from './store';

/** The keys of changes whose outcome is not known yet, by what they asked for. */
const open = store<Record<string, string>>({}, 'keys');

/** Asks for the same thing under the same key until it is acknowledged, so a lost answer can't double it. */
export async function once<T>(what: unknown, change: (key: string) => Promise<T>) {
  const name = JSON.stringify(what);
  const key = open.get()[name] ?? crypto.randomUUID();
  open.set({ ...open.get(), [name]: key });
  const result = await change(key);
  const { [name]: _, ...others } = open.get();
  open.set(others);
  return result;
}
