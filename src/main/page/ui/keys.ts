// A key that writes never acts: each shortcut needs a modifier, so no text can be taken for one.
// Keys act in the order typed. While the page waits for something that the next key depends on, such as the next
// record, keys are kept back and then played again. So the pace of typing never changes what they do.
import { useEffect, useEffectEvent } from 'react';
import { flushSync } from 'react-dom';
import { store } from '../api/store';
import { guardUnsaved } from './unsaved';

/** A key, or pasted text. */
export interface Stroke {
  key: string;
  shortcut?: boolean;
  text?: string;
}

/** Alt+D is missing on purpose: people press it to reach the address bar. */
const LETTERS = ['j', 'k', 'f', 'b', 'x', 's', 'u', 'r', 'l'] as const;

export type Letter = (typeof LETTERS)[number];

/** There Option alone writes letters, and Control alone edits. */
const APPLE = /Mac|iP/.test(navigator.platform);

export const shortcutName = (letter: string) => (APPLE ? '⌃⌥' : 'Alt+') + letter.toUpperCase();

/** Of a shortcut. A layout without Latin letters goes by the key's place. */
function letterOf(event: KeyboardEvent) {
  const { key, code, altKey, ctrlKey, metaKey } = event;
  if (!altKey || ctrlKey !== APPLE || metaKey || (!APPLE && event.getModifierState('AltGraph'))) return undefined;
  const letter = (APPLE || !/^[ -~]$/.test(key) ? (code || key).replace(/^Key/, '') : key).toLowerCase();
  return LETTERS.find((each) => each === letter);
}

const isModified = (event: KeyboardEvent) =>
  APPLE
    ? event.ctrlKey || event.metaKey
    : (event.ctrlKey || event.metaKey || event.altKey) && !event.getModifierState('AltGraph');

const textOf = (key: string) => (key === 'Enter' ? '\n' : [...key].length === 1 ? key : undefined);

/** Also an accent's key, and one that an input method takes. */
export const writes = (event: KeyboardEvent) =>
  !isModified(event) && (!!textOf(event.key) || ['Dead', 'Process'].includes(event.key));

/** Nothing for a key that is the browser's own business. */
export function strokeOf(event: KeyboardEvent): Stroke | undefined {
  const letter = letterOf(event);
  if (letter) return { key: letter, shortcut: true };
  const { key } = event;
  const text = textOf(key);
  return !isModified(event) && (text || key === 'Escape' || key in EDITS) ? { key, text } : undefined;
}

/** The keys that are kept back. */
export const waiting = store<Stroke[]>([]);

/** The keys that did not act, until she dismisses them. They may hold a note. */
export const dropped = store<Stroke[]>([], 'dropped');

/** Whether what she types continues keys whose record never came. */
export const paused = store(false, 'paused');

guardUnsaved(() => waiting.get().length + dropped.get().length > 0 && 'the keys that did not act');

export const drop = (...strokes: Stroke[]) => dropped.set([...dropped.get(), ...strokes]);

const steps = new Set<Promise<void>>();

const holds = new Set<object>();

const isHeld = () => holds.size > 0 || waiting.get().length > 0;

/** Keeps keys back until the returned function is called. */
export function hold() {
  const token = {};
  holds.add(token);
  return () => {
    holds.delete(token);
    setTimeout(play);
  };
}

/** Takes a step before any later key. The step's changes are on the screen by then. */
export function inTurn(ready: Promise<unknown>, step: () => void) {
  const release = hold();
  const taken = ready.then(() => flushSync(step));
  steps.add(taken);
  void taken.finally(() => {
    steps.delete(taken);
    release();
  });
}

/** Plays all keys that wait for no more than such steps. It sets no timer, which a hidden tab would delay. */
export async function playOut() {
  do {
    await Promise.allSettled(steps);
    play();
  } while (steps.size);
}

export const keepsKeys = (target: EventTarget | null) => !!(target as Element | null)?.closest('[data-keeps-keys]');

/** Whether a click may lead away from the record that waiting keys are meant for. */
export const leadsAway = ({ target }: Event) => !keepsKeys(target);

let staying = new AbortController();

/** Aborts at her next click or link, after which what she asked for earlier must not open another record. */
export const untilMoved = () => staying.signal;

function moveOn() {
  dropKeys();
  paused.set(false);
  staying.abort();
  staying = new AbortController();
}

export function useHold(held: boolean) {
  useEffect(() => (held ? hold() : undefined), [held]);
}

/** For when the keys' record can no longer be reached. */
export function dropKeys() {
  if (waiting.get().length) drop(...waiting.get());
  waiting.set([]);
}

/** For when the page ends while keys wait. What she types next continues them, so it must not act either. */
export function interruptKeys() {
  if (waiting.get().length) paused.set(true);
  dropKeys();
}

const EDITS: Record<string, () => void> = {
  Backspace: () => document.execCommand('delete'),
  Delete: () => document.execCommand('forwardDelete'),
  ArrowLeft: () => getSelection()?.modify('move', 'backward', 'character'),
  ArrowRight: () => getSelection()?.modify('move', 'forward', 'character'),
  Home: () => getSelection()?.modify('move', 'backward', 'lineboundary'),
  End: () => getSelection()?.modify('move', 'forward', 'lineboundary'),
};

/** A browser does nothing by itself for an event that a script made. */
function press({ key, shortcut, text }: Stroke) {
  const focused = () => document.activeElement ?? document.body;
  const init = { key, altKey: shortcut, ctrlKey: shortcut && APPLE, bubbles: true, cancelable: true };
  if (!focused().dispatchEvent(new KeyboardEvent('keydown', init))) return;
  // The key may have moved the cursor into a field.
  const target = focused();
  if (key === 'Enter' && target instanceof HTMLInputElement) target.form?.requestSubmit();
  else if (!target.matches('input, textarea')) return;
  else if (text) document.execCommand('insertText', false, text);
  else EDITS[key]?.();
}

function play() {
  while (holds.size === 0) {
    const [next, ...later] = waiting.get();
    if (!next) return;
    waiting.set(later);
    flushSync(() => press(next));
  }
}

function keepBack(event: Event, stroke: Stroke) {
  event.preventDefault();
  event.stopImmediatePropagation();
  waiting.set([...waiting.get(), stroke]);
}

function onKey(event: KeyboardEvent) {
  const stroke = event.isTrusted && isHeld() && strokeOf(event);
  if (!stroke) return;
  if (event.repeat && (stroke.text || stroke.shortcut)) event.preventDefault();
  else keepBack(event, stroke);
}

export function keepKeysInOrder() {
  addEventListener('keydown', onKey, true);
  addEventListener(
    'paste',
    (event) => isHeld() && keepBack(event, { key: 'Paste', text: event.clipboardData?.getData('text') }),
    true,
  );
  // A click, a link or the browser's Back button may lead away from the keys' record.
  addEventListener('click', (event) => leadsAway(event) && moveOn(), true);
  addEventListener('popstate', moveOn);
  addEventListener('pagehide', interruptKeys);
}

/** The fields in which a key is not meant for the open record. After a failed look-up, not even a step is. */
function elsewhere(key: Letter | 'escape') {
  if (key === 'escape') return 'input, textarea, select';
  if (key === 'l') return ':not(*)';
  return key === 'j' || key === 'k' ? '#find-id[aria-invalid=true]' : 'input';
}

/** Shortcuts, and Esc. A held key counts once. */
export function useKeys(actions: Partial<Record<Letter | 'escape', () => unknown>>) {
  const pressed = useEffectEvent((event: KeyboardEvent) => {
    const key = event.key === 'Escape' ? 'escape' : letterOf(event);
    if (!key) return;
    // Or the browser would open one of its menus.
    if (key !== 'escape') event.preventDefault();
    if (!event.repeat && !(event.target as Element).matches(elsewhere(key))) actions[key]?.();
  });
  useEffect(() => {
    const listener = (event: KeyboardEvent) => pressed(event);
    addEventListener('keydown', listener);
    return () => removeEventListener('keydown', listener);
  }, []);
}
