import type { UseQueryResult } from '@tanstack/react-query';
import type { ReactNode } from 'react';
import { useConnection } from '../shell/connection';
import { clock } from './format';

interface Props<T> {
  query: UseQueryResult<T>;
  className?: string;
  children: (answer: T) => ReactNode;
}

/** The one way to show an answer: one that is awaited, or could not be renewed, is marked so. */
export function Loaded<T>({ query, className = '', children }: Props<T>) {
  const { data, error, dataUpdatedAt, isPlaceholderData } = query;
  const { current } = useConnection();
  if (data === undefined) return <p className={error ? 'notice warn' : 'empty'}>{error?.message ?? 'Loading…'}</p>;
  return (
    <>
      {error && current && (
        <p className="notice warn">
          This is as of {clock(dataUpdatedAt)}, and could not be refreshed. {error.message}
        </p>
      )}
      <div className={error ? `${className} stale` : className} aria-busy={isPlaceholderData}>
        {children(data)}
      </div>
    </>
  );
}
