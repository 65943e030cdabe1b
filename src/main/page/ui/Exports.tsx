import { useAction } from '../api/queries';
import { Failure } from './forms';

export function Exports({ save: download }: { save: (format: string) => Promise<void> }) {
  const save = useAction(download);
  return (
    <>
      <span className="exports" aria-busy={save.isPending}>
        <small className="roomy">Export</small>
        {['csv', 'json'].map((format) => (
          <button
            key={format}
            type="button"
            id={`export-${format}`}
            title={`Export these rows as ${format.toUpperCase()}`}
            onClick={() => save.run(format)}
          >
            {format.toUpperCase()}
          </button>
        ))}
      </span>
      <Failure text={save.error && `Not exported. ${save.error.message}`} />
    </>
  );
}
