import type { ReactNode } from 'react';
import { me } from '../api/session';

import { Hint, Key, Shortcut } from '../ui/parts';

const KEYS = [
  [['j', 'k'], 'Next and previous record'],
  [['f', 'b', 'x'], 'Fraud, benign, bad data'],
  [['s'], 'Save a changed note'],
  [['u'], 'Undo the last verdict'],
  [['l'], 'Look up an id'],
] as const;

/** The side panel while no record is open. */
export function Overview({ plot, start }: { plot: ReactNode; start: () => void }) {
  return (
    <aside className="card panel overview" aria-label="Overview">
      <button type="button" id="start" className="primary" onClick={start}>
        Go through {me().bank}’s records <Shortcut of="j" />
      </button>
      {plot}
      <h2>Keys</h2>
      <dl className="keys">
        {KEYS.map(([keys, action]) => (
          <div key={action}>
            <dt>
              {keys.map((key) => (
                <Shortcut key={key} of={key} />
              ))}
            </dt>
            <dd>{action}</dd>
          </div>
        ))}
      </dl>
      <Hint>
        Whatever you type goes into the open record’s note. <Key>Esc</Key> leaves it, and then closes the record.
      </Hint>
      <Hint>Other banks’ records show only rank, bank, id and score.</Hint>
    </aside>
  );
}
