import { useEffect } from 'react';
import { plural } from '../ui/format';
import { drop, dropped, paused, type Stroke, shortcutName, strokeOf } from '../ui/keys';
import { Key, Typed } from '../ui/parts';

/** The rest of what was interrupted belongs to no record that is open. */
function catchRest(event: KeyboardEvent) {
  const stroke = paused.get() && strokeOf(event);
  if (!stroke) return;
  event.preventDefault();
  event.stopImmediatePropagation();
  if (stroke.key === 'Escape') paused.set(false);
  else drop(stroke);
}

function spelled({ key, text, shortcut }: Stroke) {
  if (shortcut) return `‹${shortcutName(key)}›`;
  return key === 'Enter' ? '⏎' : (text ?? `‹${key}›`);
}

/** What she typed that neither acted nor reached a field. */
export function StrayKeys() {
  const keys = dropped.use();
  const off = paused.use();
  useEffect(() => {
    addEventListener('keydown', catchRest, true);
    return () => removeEventListener('keydown', catchRest, true);
  }, []);
  if (!keys.length) return null;
  return (
    <div className="notice warn stray">
      <div id="keys-dropped">
        <button type="button" id="dismiss-keys" className="link" onClick={() => dropped.set([])}>
          Dismiss
        </button>
        {plural(keys.length, 'key')} did not act: <Typed>{keys.map(spelled).join('')}</Typed>
      </div>
      {off && (
        <strong id="keys-paused">
          Their record never came. Keys are off until <Key>Esc</Key> or a click.
        </strong>
      )}
    </div>
  );
}
