import type { Schemas } from '../api/types';
import { count, plural } from '../ui/format';

export type Receipt = Schemas['Receipt'];

/** The undo by which a load is taken back now. One that was put back can be undone anew. */
export const standingUndo = (position: number | undefined, loads: Receipt[]): Receipt | undefined =>
  loads.find((undo) => undo.undoes && undo.undoes === position && !standingUndo(undo.position, loads));

/** Whether a receipt's change was taken back, or is too old for the newest loads to tell. */
export const isOutdated = ({ position }: Receipt, loads: Receipt[]) =>
  !!position && (!!standingUndo(position, loads) || position < (loads.at(-1)?.position ?? 0));

export function sentence(receipt: Receipt) {
  const { status, repeated, rows, deleted, replaced = 0, position = 0 } = receipt;
  if (status === 'checked') return `${plural(rows, 'row')} can be loaded. The check itself stores nothing.`;
  if (repeated && receipt.undoes) return `Nothing changed: it was already undone, at position ${count(position)}.`;
  if (repeated)
    return `Nothing changed now. The earlier attempt had succeeded, at position ${count(position)}. Press again to do it anew.`;
  if (receipt.undoes)
    return `Undone: ${plural((receipt.new ?? 0) + replaced - (receipt.unchanged ?? 0), 'row')} restored and ${count(deleted ?? 0)} removed, which takes back position ${count(receipt.undoes)}.`;
  if (receipt.passedOver !== undefined)
    return `Applied ${plural(rows, 'change')} at position ${count(position)}: ${count(receipt.new ?? 0)} new, ${count(replaced)} replaced, ${count(deleted ?? 0)} deleted. Passed over ${plural(receipt.passedOver, 'row')}.`;
  if (deleted !== undefined)
    return `Deleted ${plural(deleted, 'record')} for ${plural(rows, 'id')}, at position ${count(position)}.`;
  return `Stored ${plural(rows, 'row')} at position ${count(position)}: ${count(receipt.new ?? 0)} new, ${count(replaced)} replaced.`;
}

/** Green only if the press did all that it seems to. */
export const tone = ({ repeated, unchanged }: Receipt) => (repeated || unchanged ? 'warn' : 'good');
