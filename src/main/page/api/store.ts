import { useSyncExternalStore } from 'react';

export interface Store<T> {
  get(): T;
  set(value: T): void;
  use(): T;
}

const resets: (() => void)[] = [];

/** A value that outlives the view that shows it. With a name, it also outlives a reload of this tab. */
export function store<T>(initial: T, name?: string): Store<T> {
  const listeners = new Set<() => void>();
  const saved = (): T => {
    const text = name && sessionStorage.getItem(`aloof.${name}`);
    return text ? JSON.parse(text) : initial;
  };
  let value = saved();
  const show = (next: T) => {
    value = next;
    for (const listener of listeners) listener();
  };
  const subscribe = (listener: () => void) => {
    listeners.add(listener);
    return () => listeners.delete(listener);
  };
  resets.push(() => show(saved()));
  return {
    get: () => value,
    set(next) {
      if (name) sessionStorage.setItem(`aloof.${name}`, JSON.stringify(next));
      show(next);
    },
    use: () => useSyncExternalStore(subscribe, () => value),
  };
}

/** Replaces all that the tab remembers. */
export function resetStores(saved: Record<string, string> = {}) {
  sessionStorage.clear();
  for (const [name, text] of Object.entries(saved)) sessionStorage.setItem(name, text);
  for (const reset of resets) reset();
}
