// Text that is typed outside a field goes into the one that it can only be meant for.
import { useEffect } from 'react';
import { keepCursor, type TextField } from '../shell/cursor';
import { writes } from '../ui/keys';

const field = (id: string) => document.getElementById(id) as TextField | null;

function leadToField(event: KeyboardEvent) {
  const target = event.target as Element;
  if (target.matches('input, textarea, select') || !writes(event) || event.key === 'Enter') return;
  const meant = (target.closest('#case') ? null : field('note')) ?? field('case-note') ?? field('find-id');
  // A space also presses buttons and scrolls, and begins no text.
  if (!meant || (event.key === ' ' && (!meant.value || target.matches('button, summary')))) return;
  meant.focus();
  meant.setSelectionRange(meant.value.length, meant.value.length);
  keepCursor(meant);
}

export function useTypingAnywhere() {
  useEffect(() => {
    addEventListener('keydown', leadToField);
    return () => removeEventListener('keydown', leadToField);
  }, []);
}
