import { useRef } from 'react';
import { call, hasStatus } from '../api/client';
import { useAction } from '../api/queries';
import { me } from '../api/session';
import { store } from '../api/store';
import { leaveField, useCursor } from '../shell/cursor';
import { adjust } from '../shell/place';
import { Failure, Form } from '../ui/forms';
import { shortcutName, untilMoved, useHold, useKeys } from '../ui/keys';

/** An id that she has begun to type, and not yet found. */
const begun = store('', 'lookup');

/** The gateway knows which id a pasted text means. A record that is gone may still have a verdict. */
async function resolve(run: string, id: string, signal: AbortSignal) {
  try {
    const input = { path: { run }, query: { id } };
    return (await call('GET /v1/results/{run}/record', input, { patient: true, signal })).row.id;
  } catch (error) {
    const judged = hasStatus(error, 404)
      ? await call('GET /v1/verdicts/record', { query: { id, pasted: true } }, { signal })
      : undefined;
    if (judged?.history.length) return judged.id;
    throw error;
  }
}

export function Lookup({ run }: { run: string }) {
  const field = useRef<HTMLInputElement>(null);
  const cursor = useCursor(field);
  const find = useAction(async ({ text, signal }: { text: string; signal: AbortSignal }) => {
    try {
      const id = await resolve(run, text, signal);
      if (signal.aborted) return;
      // A record that is open already doesn't take the focus.
      leaveField(field.current);
      begun.set('');
      adjust({ id });
    } catch (error) {
      if (signal.aborted) return;
      // Later keys were not meant for the record that is still open.
      field.current?.focus();
      throw error;
    }
  });
  useHold(find.isPending);
  useKeys({ l: () => field.current?.select() });
  return (
    <search id="find" aria-busy={find.isPending}>
      <Form onSubmit={(data) => find.mutate({ text: String(data.get('id')), signal: untilMoved() })}>
        <input
          id="find-id"
          name="id"
          ref={field}
          required
          autoComplete="off"
          aria-label={`Look up any id of ${me().bank}`}
          placeholder={`Look up an id  ${shortcutName('l')}`}
          aria-invalid={!!find.error}
          defaultValue={begun.get()}
          onChange={({ target }) => {
            begun.set(target.value);
            if (find.error) find.reset();
          }}
          {...cursor}
        />
        <button type="submit">Find</button>
      </Form>
      <Failure text={find.error?.message} />
    </search>
  );
}
