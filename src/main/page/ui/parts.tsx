import type { ReactNode } from 'react';
import { type Letter, shortcutName } from './keys';

export type Tone = 'good' | 'bad' | 'warn' | 'busy' | 'plain';

interface Children {
  children: ReactNode;
}

/** Somebody's own text. Its spaces show, and its direction can't reorder what is around it. */
export const Typed = ({ children }: Children) => <bdi className="typed">{children}</bdi>;

/** Any integer id, with its sign. */
const SHORT_ID = 20;

export const Id = ({ children = '' }: { children?: string }) => (
  <bdi className={children.length <= SHORT_ID ? 'typed id short' : 'typed id'}>{children}</bdi>
);

/** A stored value. Its text takes it for a float32 if it can be one, which must hide no digit of a float64. */
export const Value = ({ value, text = 'empty' }: { value?: number; text?: string }) => (
  <>
    {text}
    {value !== undefined && Number(text) !== value && <small className="whole">exactly {value}</small>}
  </>
);

export const Chip = ({ tone, children }: Children & { tone: Tone }) => (
  <span className={`chip ${tone}`}>{children}</span>
);

export const Hint = ({ children }: Children) => <p className="hint">{children}</p>;

export const Key = ({ children }: Children) => <kbd>{children}</kbd>;

export const Shortcut = ({ of }: { of: Letter }) => <Key>{shortcutName(of)}</Key>;

export const Notice = ({ tone, title, children }: Partial<Children> & { tone: Tone; title: string }) => (
  <p className={`notice ${tone}`}>
    <strong>{title}</strong> {children}
  </p>
);

export const Card = ({ title, id, children }: Children & { title: string; id?: string }) => (
  <section className="card" id={id}>
    <h2>{title}</h2>
    {children}
  </section>
);

export const Facts = ({ children }: Children) => <dl className="facts">{children}</dl>;

export const Fact = ({ name, note, children }: Children & { name: string; note?: ReactNode }) => (
  <div>
    <dt>{name}</dt>
    <dd>
      {children} {note && <small>{note}</small>}
    </dd>
  </div>
);

/** Fractions of a whole, side by side, by the names of their colors. The numbers stand beside it. */
export const Bar = ({ parts }: { parts: Record<string, number> }) => (
  <span className="bar" aria-hidden>
    {Object.entries(parts).map(([color, fraction]) => (
      <span key={color} className={color} style={{ width: `${100 * fraction || 0}%` }} />
    ))}
  </span>
);
