import { call, hasStatus, isUnanswered } from '../api/client';
import { refresh } from '../api/queries';
import { keyedChange } from '../api/requestKey';
import { session } from '../api/session';
import { store } from '../api/store';
import type { Input } from '../api/types';
import { guardUnsaved } from '../ui/unsaved';
import { asFirst, type Receipt } from './receipts';

export type ReadOptions = NonNullable<Input<'POST /v1/loads'>['query']>;

export type Purpose = 'load' | 'check' | 'delete';

interface Upload {
  name: string;
  /** Present if it may have changed the bank without saying so. */
  key?: string;
  receipt?: Receipt;
  error?: string;
  /** The browser will no longer read the file that was chosen. */
  changed?: boolean;
}

/** The last upload. It goes on, and its receipt waits, while the user is in another section. */
export const upload = store<Upload | null>(null, 'upload');

/** While an upload is under way, the part of its file that has been sent. */
export const progress = store<number | null>(null);

guardUnsaved(() => progress.get() !== null && 'the receipt of the upload that is under way');

/** The receipt of her last undo, until she uploads again. */
export const undone = store<Receipt | null>(null, 'undone');

const OVERTAKEN =
  'Nothing was changed: another load has touched the same records since you pressed. See the loads below, and press again if this is still wanted.';

export const explain = (error: Error) =>
  hasStatus(error, 412) && error.message.includes('same records') ? OVERTAKEN : error.message;

interface Sending {
  purpose: Purpose;
  name: string;
  size: number;
  options: ReadOptions;
}

/** Loads and deletions. A copy of the file, or other options, make a repeat too: the bank refuses other rows under a used key. */
export const loading = keyedChange<Sending>('load', {
  subjectOf: ({ purpose, name, size }) => [purpose, name, size],
  isSpent: (error, key) => hasStatus(error, 412) || (hasStatus(error, 400) && error.message.includes(key)),
});

// In another tab, the same file would be applied anew.
guardUnsaved(() => progress.get() === null && loading.get().length > 0 && 'the notices of uploads without a receipt');

export const unansweredUpload = ({ name, size }: File, purpose: Purpose) =>
  loading.find({ purpose, name, size, options: {} });

async function send(file: File, purpose: Purpose, options: ReadOptions, seen?: string) {
  const onSent = progress.set;
  if (purpose === 'check')
    return call('POST /v1/loads', { query: { ...options, dryRun: true }, body: file }, { onSent });
  const { name } = file;
  const { idColumn, decimal, encoding, verbatimIds, multiline, quote, singleHeader, idPattern, expectRows } = options;
  const { trailingSeparator, versionColumn, opColumn, versionScope } = options;
  const declared = { multiline, quote, singleHeader, trailingSeparator, idPattern, expectRows };
  // A deletion's format is that of its versions, and the form's may be another column's.
  const timeColumn = options.timeColumn || versionColumn;
  const timeFormat =
    versionColumn && timeColumn?.toLowerCase() === versionColumn.toLowerCase() ? options.timeFormat : '';
  const versions = { versionColumn, opColumn, versionScope, timeFormat };
  const etag = seen ?? (await call('GET /v1/loads', { query: { limit: 1 } })).etag;
  const { result, retried } = await loading.once(
    { purpose, name, size: file.size, options },
    (key, ifMatch) =>
      purpose === 'load'
        ? call('POST /v1/loads', { query: { ...options, key, name }, body: file }, { onSent, ifMatch })
        : call(
            'POST /v1/deletions',
            { query: { idColumn, decimal, encoding, verbatimIds, ...declared, ...versions, key, name }, body: file },
            { onSent, ifMatch },
          ),
    etag,
  );
  return retried ? result : asFirst(result);
}

/** @param seen the etag of the loads on her screen */
export async function startUpload(file: File, purpose: Purpose, options: ReadOptions, seen?: string) {
  const { token } = session.get();
  const changes = purpose !== 'check';
  let outcome: Partial<Upload>;
  const repeats = !!unansweredUpload(file, purpose);
  upload.set({ name: file.name });
  progress.set(0);
  if (changes) undone.set(null);
  try {
    outcome = { receipt: await send(file, purpose, options, seen) };
  } catch (error) {
    // A browser refuses to send a file that was saved again after it was chosen, and calls that a network error.
    const changed = await file
      .slice(0, 1)
      .arrayBuffer()
      .then(
        () => false,
        () => true,
      );
    const key = isUnanswered(error) ? unansweredUpload(file, purpose)?.key : undefined;
    if (changed && !repeats && progress.get() !== 1) loading.forget(key);
    outcome = changed
      ? { changed, error: 'The file has changed since you chose it. Choose it again.' }
      : { error: explain(error as Error), key };
  }
  // Her next change must be based on a list that has this one.
  await refresh('GET /v1/loads');
  if (session.get().token === token) upload.set({ name: file.name, ...outcome });
  progress.set(null);
}
