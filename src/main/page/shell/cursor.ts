// A page that begins anew in mid-sentence, after a reload, a handover or a new sign-in, must put the cursor back
// before it takes another key.
import { type FocusEvent, type KeyboardEvent, type RefObject, useEffect, useLayoutEffect } from 'react';
import { store } from '../api/store';
import { hold, keepsKeys, untilMoved } from '../ui/keys';
import { here } from './place';

export type TextField = HTMLInputElement | HTMLTextAreaElement;

interface Cursor {
  view: string;
  field: string;
  start: number | null;
  end: number | null;
}

const cursor = store<Cursor | null>(null, 'cursor');

/** The cursor whose field has yet to appear. Keys wait for it. */
let awaited: (Cursor & { release: () => void }) | undefined;

/** All that decides which fields there are. */
function view() {
  const { section, run, params } = here();
  return JSON.stringify([section, run, params.id, params.by, params.attribute, params.value]);
}

export const keepCursor = ({ id, selectionStart, selectionEnd }: TextField) =>
  cursor.set({ view: view(), field: id, start: selectionStart, end: selectionEnd });

function stopWaiting() {
  awaited?.release();
  awaited = undefined;
}

export function useCursorsReturn() {
  useLayoutEffect(() => {
    const last = cursor.get();
    if (last?.view !== view()) return cursor.set(null);
    awaited = { ...last, release: hold() };
    untilMoved().addEventListener('abort', stopWaiting);
    return stopWaiting;
  }, []);
}

/** The handlers of a field that the cursor returns to. */
export function useCursor(field: RefObject<TextField | null>) {
  useEffect(() => {
    if (!awaited || awaited.field !== field.current?.id) return;
    field.current.setSelectionRange(awaited.start, awaited.end);
    field.current.focus();
    stopWaiting();
  }, [field]);
  const keep = () => field.current && keepCursor(field.current);
  return {
    onFocus: keep,
    onSelect: keep,
    onInput: keep,
    onKeyDown: ({ key, nativeEvent }: KeyboardEvent) =>
      key === 'Escape' && !nativeEvent.isComposing && leaveField(field.current),
    onBlur({ target, relatedTarget }: FocusEvent) {
      // A field also hears when its window loses the focus.
      if (document.activeElement !== target && !keepsKeys(relatedTarget)) cursor.set(null);
    },
  };
}

/** A tab in the background, as during a handover, gets no events of focus. */
export function leaveField(field: TextField | null) {
  field?.blur();
  cursor.set(null);
}
