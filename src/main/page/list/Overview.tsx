import type { ReactNode } from 'react';
import { me } from '../api/session';

import { Hint, Key } from '../ui/parts';

const KEYS = [
  ['j k', 'Next and previous record'],
  ['f b d', 'Fraud, benign, bad data'],
  ['n', 'Write a note'],
  ['u', 'Undo the last verdict'],
  ['/', 'Look up an id'],
  ['esc', 'Close the record'],
] as const;

/** The side panel while no record is open. */
export function Overview({ plot, start }: { plot: ReactNode; start: () => void }) {
  return (
    <aside className="card panel overview" aria-label="Overview">
      <button type="button" id="start" className="primary" onClick={start}>
        Go through {me().bank}’s records <Key>j</Key>
      </button>
      {plot}
      <h2>Keys</h2>
      <dl className="keys">
        {KEYS.map(([keys, action]) => (
          <div key={keys}>
            <dt>
              {keys.split(' ').map((key) => (
                <Key key={key}>{key}</Key>
              ))}
            </dt>
            <dd>{action}</dd>
          </div>
        ))}
      </dl>
      <Hint>Other banks’ records show only rank, bank, id and score.</Hint>
    </aside>
  );
}
