import type { ComponentProps, ReactNode } from 'react';
import { reveal } from './hooks';

/** By the second click, the first may have put another row's button under the pointer. */
export function ignoreDoubleClicks() {
  const ignore = (event: MouseEvent) => {
    if (event.detail < 2 || !(event.target as Element).closest('button:not([data-repeats])')) return;
    event.preventDefault();
    event.stopImmediatePropagation();
  };
  addEventListener('click', ignore, true);
}

export const Form = ({ onSubmit, children }: { onSubmit: (data: FormData) => unknown; children: ReactNode }) => (
  <form
    className="controls"
    onSubmit={(event) => {
      event.preventDefault();
      onSubmit(new FormData(event.currentTarget, (event.nativeEvent as SubmitEvent).submitter));
    }}
  >
    {children}
  </form>
);

export const Field = ({ label, wide, children }: { label: string; wide?: boolean; children: ReactNode }) => (
  // biome-ignore lint/a11y/noLabelWithoutControl: the control is the child.
  <label className={wide ? 'field wide' : 'field'}>
    <span>{label}</span>
    {children}
  </label>
);

/** Digits only. A number field would read 2.000 as 2, where much of the world means 2,000. */
export const WholeNumber = (props: ComponentProps<'input'>) => (
  <input inputMode="numeric" pattern="[0-9]{1,15}" title="Digits only, such as 2000" size={12} {...props} />
);

interface SelectProps {
  id: string;
  label: string;
  value: string;
  options: [value: string, text: string][];
  onChange: (value: string) => void;
}

export const Select = ({ id, label, value, options, onChange }: SelectProps) => (
  <Field label={label}>
    <select id={id} value={value} onChange={(event) => onChange(event.target.value)}>
      {options.map(([each, text]) => (
        <option key={each} value={each}>
          {text}
        </option>
      ))}
    </select>
  </Field>
);

/** Why something that the user asked for failed. It comes into view, and stays until she tries again. */
export const Failure = ({ text }: { text: ReactNode }) =>
  text ? (
    <p className="notice bad" role="alert" ref={reveal}>
      {text}
    </p>
  ) : null;

/** A form's number, or undefined if it was left empty. */
export const numberIn = (data: FormData, name: string) => (data.get(name) ? Number(data.get(name)) : undefined);
