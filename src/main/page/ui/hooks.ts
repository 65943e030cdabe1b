import { useEffect, useEffectEvent, useState } from 'react';

export function useTitle(title: string) {
  useEffect(() => {
    document.title = `${title} · aloof`;
  }, [title]);
}

/** This computer's time, by the second. */
export function useNow() {
  const [now, setNow] = useState(Date.now);
  useEffect(() => {
    const timer = setInterval(() => setNow(Date.now()), 1000);
    return () => clearInterval(timer);
  }, []);
  return now;
}

/** Single keys, which do nothing in a field or with a modifier. A held key counts once. */
export function useKeys(actions: Record<string, (() => unknown) | undefined>) {
  const pressed = useEffectEvent((event: KeyboardEvent) => {
    const key = event.key.toLowerCase();
    // In a menu, F chooses the filter Fraud. J and K lead out of it.
    const typing = (event.target as Element).matches(
      key === 'j' || key === 'k' ? 'input, textarea' : 'input, textarea, select',
    );
    const action = actions[key];
    if (!action || typing || event.repeat || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    action();
  });
  useEffect(() => {
    const listener = (event: KeyboardEvent) => pressed(event);
    addEventListener('keydown', listener);
    return () => removeEventListener('keydown', listener);
  }, []);
}

/** As a ref: brings what has just appeared onto the screen. */
export const reveal = (element: Element | null) => void element?.scrollIntoView({ block: 'nearest' });
