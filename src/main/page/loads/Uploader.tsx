import { type ChangeEvent, useEffect, useRef, useState } from 'react';
import type { Schemas } from '../api/types';
import { percent } from '../ui/format';
import { Failure, Field, Form } from '../ui/forms';
import { reveal } from '../ui/hooks';
import { Card, Hint, Id, Typed } from '../ui/parts';
import { isOutdated, sentence, tone } from './receipts';
import { UnansweredUploads } from './UnansweredUploads';
import { loading, type Purpose, progress, type ReadOptions, startUpload, unansweredUpload, upload } from './upload';

/** Every option that a reader's message can advise, with its label and an example. */
const TEXTS = {
  idColumn: ['Id column', 'id'],
  timeColumn: ['Time column', 'none'],
  timeFormat: ['Time format', 'ISO 8601'],
  timeZone: ['Time zone', 'UTC'],
  listColumn: ['List column', 'none'],
  listOrder: ['List order', 'the schema’s'],
  versionColumn: ['Version column', 'none'],
  opColumn: ['Operation column', 'such as __op'],
  versionScope: ['Version scope', 'the bank’s'],
  decimal: ['Decimal', 'point or comma'],
  encoding: ['Encoding', 'UTF-8'],
  quote: ['Quote', 'double or none'],
  idPattern: ['Id pattern', 'such as TX\\d+'],
  expectRows: ['Expected rows', 'any number'],
} satisfies { [Name in keyof ReadOptions]: [string, string] };

const FLAGS = {
  multiline: 'Multiline fields',
  singleHeader: 'Single header',
  trailingSeparator: 'Trailing separator',
  verbatimIds: 'Verbatim ids',
  strict: 'Refuse on a warning',
  acceptDrift: 'Accept drift',
  acceptCardIds: 'Accept card ids',
  acceptStripping: 'Accept stripping',
} satisfies {
  [Name in keyof ReadOptions]: string;
};

const LABELS: Record<string, string> = {
  ...FLAGS,
  ...Object.fromEntries(Object.entries(TEXTS).map(([name, [label]]) => [name, label])),
};

const PARAMETER = /\b([a-z]+(?:[A-Z][a-z]+)+|multiline|quote(?==))\b/g;

/** The API's messages name its parameters, which this form calls by their labels. */
const inFormTerms = (message: string) =>
  message.replace(PARAMETER, (name) => (LABELS[name] ? `“${LABELS[name]}”` : name));

/** What describes the bank's feed, and so holds for the next file too. It is nobody's secret, and outlives the tab. */
const REMEMBERED = ['idColumn', 'idPattern', 'timeColumn', 'timeFormat', 'timeZone', 'listColumn'] as const;

/** The tab's own copy comes first, since a handover from another gateway leaves it there. */
const remembered = (name: string) =>
  sessionStorage.getItem(`aloof.${name}`) ?? localStorage.getItem(`aloof.${name}`) ?? '';

function submit(data: FormData, seen?: string) {
  const file = data.get('file') as File;
  const purpose = data.get('purpose') as Purpose;
  const options: ReadOptions = Object.fromEntries([
    ...Object.keys(TEXTS).map((name) => [name, String(data.get(name)).trim()]),
    ...Object.keys(FLAGS).map((name) => [name, data.has(name)]),
  ]);
  for (const storage of [localStorage, sessionStorage])
    for (const name of REMEMBERED) storage.setItem(`aloof.${name}`, options[name] ?? '');
  if (purpose !== 'delete' || confirm(`Delete every record whose id is in ${file.name}?`))
    void startUpload(file, purpose, options, seen);
}

/** A repeat must be read as it was. What she has declared or accepted for one file doesn't hold for another. */
function fitTo(file: File, { elements }: HTMLFormElement, replacesAnother: boolean) {
  const field = (name: string) => elements.namedItem(name) as HTMLInputElement;
  const repeated: Record<string, unknown> | undefined = (
    unansweredUpload(file, 'load') ?? unansweredUpload(file, 'delete')
  )?.what.options;
  if (repeated) {
    for (const name of Object.keys(TEXTS)) field(name).value = String(repeated[name] ?? '');
    for (const name of Object.keys(FLAGS)) field(name).checked = !!repeated[name];
  } else if (replacesAnother) {
    for (const name of Object.keys(FLAGS)) field(name).checked &&= name === 'strict';
  }
}

export function Uploader({ listed }: { listed?: Schemas['Loads'] }) {
  const kept = upload.use();
  const last = kept?.receipt && !kept.receipt.repeated && isOutdated(kept.receipt, listed?.loads ?? []) ? null : kept;
  const sent = progress.use();
  const [unanswered] = useState<Record<string, unknown> | undefined>(() => loading.unanswered()?.options);
  const chooser = useRef<HTMLInputElement>(null);
  const hasChosen = useRef(false);
  const loads = listed?.loads ?? [];
  const { receipt, changed } = last ?? {};
  const error = loads.some(({ key, confirmed }) => confirmed && key === last?.key) ? undefined : last?.error;

  function choose({ target: { files, form } }: ChangeEvent<HTMLInputElement>) {
    if (!files?.[0] || !form) return;
    fitTo(files[0], form, hasChosen.current);
    hasChosen.current = true;
  }

  useEffect(() => {
    if (changed && chooser.current) chooser.current.value = '';
  }, [changed]);
  return (
    <Card title="Load a file" id="upload">
      <Form onSubmit={(data) => submit(data, listed?.etag)}>
        <fieldset className="controls" disabled={sent !== null}>
          <Field label="Parquet or CSV file" wide>
            <input id="file" name="file" type="file" required ref={chooser} onChange={choose} />
          </Field>
          <div className="controls options">
            {Object.entries(TEXTS).map(([name, [label, example]]) => (
              <Field key={name} label={label}>
                <input
                  id={name}
                  name={name}
                  placeholder={example}
                  defaultValue={String(unanswered?.[name] ?? remembered(name))}
                  size={12}
                />
              </Field>
            ))}
            {Object.entries(FLAGS).map(([name, label]) => (
              <label key={name} className="check">
                <input id={name} name={name} type="checkbox" /> {label}
              </label>
            ))}
          </div>
          <button type="submit" id="load" name="purpose" value="load" className="primary">
            Load
          </button>
          <button type="submit" id="check" name="purpose" value="check">
            Check only
          </button>
          <button type="submit" id="delete" name="purpose" value="delete" className="end">
            Delete its ids
          </button>
        </fieldset>
      </Form>
      <div id="upload-outcome" role="status">
        {last && sent !== null && (
          <p className="notice busy">
            <Id>{last.name}</Id>: {sent < 1 ? `${percent(sent)} sent` : 'sent, and being read'}. The next file can
            follow when this is done.
          </p>
        )}
        {last && receipt && (
          <p className={`notice ${tone(receipt)}`} ref={reveal}>
            <Id>{last.name}</Id>: {sentence(receipt)}
          </p>
        )}
        {[...new Set([...(receipt?.warnings ?? []), ...(receipt?.repeated ? [] : (receipt?.notes ?? []))])].map(
          (message) => (
            <p key={message} className="notice warn">
              <Typed>{inFormTerms(message)}</Typed>
            </p>
          ),
        )}
        <Failure
          text={
            error && (
              <>
                <Id>{last?.name}</Id>: {inFormTerms(error)}
              </>
            )
          }
        />
        {sent === null && <UnansweredUploads loads={loads} />}
      </div>
      <Hint>
        All or nothing, up to 1 GiB. An id that is already stored is replaced. A deletion reads its versions in the time
        format, unless the time column is another.
      </Hint>
    </Card>
  );
}
