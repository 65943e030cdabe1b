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
  if (!receipt.repeated) return deed(receipt);
  const at = `at position ${count(receipt.position ?? 0)}`;
  if (receipt.undoes) return `Nothing changed: it was already undone, ${at}.`;
  return `Nothing changed now. The earlier attempt had succeeded. ${deed(receipt)}`;
}

/** A browser sends a request again by itself if its connection drops. To her, that repeat is the one press. */
export const asFirst = (receipt: Receipt): Receipt =>
  // A repeat's last note only says that it is one.
  receipt.repeated ? { ...receipt, repeated: false, notes: receipt.notes?.slice(0, -1) } : receipt;

function deed(receipt: Receipt) {
  const { status, rows, deleted, replaced = 0, position = 0 } = receipt;
  if (status === 'checked') return `${plural(rows, 'row')} can be loaded. The check itself stores nothing.`;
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
