import type { ComponentProps } from 'react';
import { adjust, link, usePlace } from '../shell/place';
import { reveal } from '../ui/hooks';
import { Id, Typed } from '../ui/parts';

/** An own record's id in a table, with the colleagues who have it open. */
export function RecordLink({ id, colleagues }: { id: string; colleagues: string[] }) {
  const { section, run, params } = usePlace();
  return (
    <>
      <a href={link(section, run, { ...params, id })}>
        <Id>{id}</Id>
      </a>
      {colleagues.length > 0 && (
        <small className="colleague">
          Open: <Typed>{colleagues.join(', ')}</Typed>
        </small>
      )}
    </>
  );
}

/** The whole row opens its record, and the open one stays in view. */
export function recordRow(id: string, openId: string | undefined): ComponentProps<'tr'> {
  return {
    className: 'opens',
    'aria-current': id === openId || undefined,
    ref: id === openId ? reveal : undefined,
    onClick: ({ target }) => (target as Element).closest('a') ?? adjust({ id }),
  };
}
