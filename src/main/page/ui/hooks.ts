import { useEffect, useState } from 'react';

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

/** As a ref: brings what has just appeared onto the screen. */
export const reveal = (element: Element | null) => void element?.scrollIntoView({ block: 'nearest' });
