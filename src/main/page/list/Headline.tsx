import type { Run, Schemas } from '../api/types';
import { banksOf } from '../runs/tally';
import { useConnection } from '../shell/connection';
import { link } from '../shell/place';
import { age, capital, count, extrasOf, hoursBetween, score, time, windowOf } from '../ui/format';
import { Chip, Fact, Facts, Notice } from '../ui/parts';
import type { Question } from './questions';

/** A nightly list older than this means that a night is missing. */
const STALE_HOURS = 26;

interface NoticesProps {
  question: Question;
  shown?: Run;
  previous?: Run;
  showLatest: () => void;
}

/** What the reader must know before she trusts the list. */
export function Notices({
  question: { latest, lastEnded: ended, provisional, running },
  shown,
  previous,
  showLatest,
}: NoticesProps) {
  const { status } = useConnection();
  const [now, before] = [shown, previous].map((run) => run?.members?.concat(run.without ?? []));
  const only = (these: string[], those: string[], verb: string) =>
    these.filter((bank) => !those.includes(bank)).map((bank) => `${bank} has ${verb}`);
  const moves = now && before ? [...only(now, before, 'joined'), ...only(before, now, 'left')] : [];
  return (
    <div id="notices" aria-live="polite">
      {ended && ended.status !== 'committed' && (
        <Notice tone="bad" title={`${capital(ended.status)}: run ${ended.run} gave no list.`}>
          It ended on {time(ended.endedAt ?? ended.deadline)}
          {!!ended.waitingFor?.length && ` with ${banksOf(ended)}, waiting for ${ended.waitingFor.join(', ')}`}.{' '}
          {ended.reason}
          {shown && shown.run === latest?.run && ' Below is the last committed list.'}
        </Notice>
      )}
      {provisional && provisional.run !== shown?.run && (
        <Notice tone="busy" title={`There is a provisional list without ${provisional.without?.join(', ')}.`}>
          <a id="show-provisional" href={link('list', provisional.run, { question: provisional.question })}>
            Show it
          </a>
        </Notice>
      )}
      {shown?.absentBanks && (
        <Notice
          tone="warn"
          title={`This list ${shown.without ? 'is provisional: it ' : ''}leaves out ${shown.absentBanks.join(', ')}.`}
        >
          Those records are neither listed nor neighbors, so a score may be higher than over all banks.
        </Notice>
      )}
      {running.map(({ run }) => (
        <Notice
          key={run}
          tone="busy"
          title={`Run ${run} is ${status.linked ? 'under way' : 'not known to have ended'}.`}
        >
          Nothing of its list is shown until it is final. <a href={link('runs', run)}>Watch it</a>
        </Notice>
      ))}
      {!status.linked && (
        <Notice tone="warn" title="No link to the consortium.">
          A newer run may exist that this bank has not heard of.
        </Notice>
      )}
      {shown && latest && shown.run !== latest.run && (
        <Notice tone="warn" title={`The latest list is that of run ${latest.run}, not this one.`}>
          <button type="button" id="show-latest" className="link" onClick={showLatest}>
            Show it
          </button>
        </Notice>
      )}
      {!!shown?.lateFeeds?.length && (
        <Notice tone="warn" title={`The feed of ${shown.lateFeeds.join(', ')} was late.`}>
          Records of {shown.feedDay} may be missing, from the list and as neighbors.
        </Notice>
      )}
      {shown?.unlistedSince && (
        <Notice tone="warn" title="Some hours before this list are in none of the schedule’s.">
          A night failed or was not scheduled. The operator can run the events from {shown.unlistedSince} to{' '}
          {shown.since}.
        </Notice>
      )}
      {shown?.lateSkipped && (
        <Notice tone="warn" title="This list takes in no late records.">
          {shown.lateSkipped}
        </Notice>
      )}
      {!!shown?.laterRecords && shown.lateSince && (
        <Notice
          tone="warn"
          title={`Too late for this list: ${count(shown.laterRecords)} of the records loaded since snapshot ${shown.after}.`}
        >
          They are from before {time(shown.lateSince)}, and count only as neighbors here.
        </Notice>
      )}
      {shown?.shrunkBanks && (
        <Notice tone="warn" title={`Most records of ${shown.shrunkBanks.join(', ')} are gone since the list before.`}>
          If that was a mistake, the bank can undo it for a day.
        </Notice>
      )}
      {shown?.surgedBanks && (
        <Notice tone="warn" title={`The share of ${shown.surgedBanks.join(', ')} has jumped since the list before.`}>
          A load in wrong units does that, and can be undone for a day.
        </Notice>
      )}
      {moves.length > 0 && (
        <Notice tone="busy" title={`Since the list before, ${moves.join(' and ')}.`}>
          That alone can move records onto the list or off it.
        </Notice>
      )}
      {shown?.snapshotAt && hoursBetween(shown.snapshotAt, status.now) > STALE_HOURS && (
        <Notice tone="warn" title="This is not last night’s data.">
          Its snapshot is {age(shown.snapshotAt, status.now)} old.
        </Notice>
      )}
    </div>
  );
}

function title({ latest, lastEnded }: Question, run: Run, sure: boolean) {
  if (run.without) return `Provisional list of run ${run.run}`;
  if (run.run !== latest?.run) return `List of run ${run.run}`;
  if (!sure) return 'Last known list';
  return (lastEnded ?? run).status === 'committed' ? 'Latest list' : 'Last committed list';
}

export function Headline({ question, review }: { question: Question; review: Schemas['Review'] }) {
  const { status, current } = useConnection();
  const { run, previous, cutoff } = review;
  const listable = run.recordsInWindow ?? run.records;
  return (
    <section className="headline" id="headline">
      <div>
        <div className="title">
          <h1>{title(question, run, current && status.linked)}</h1>
          <Chip tone={run.absentBanks ? 'warn' : 'good'}>
            {run.absentBanks ? `Without ${run.absentBanks.join(', ')}` : 'Final'}
          </Chip>
        </div>
        <small>
          Top {count(Math.min(run.top, listable))} of {count(listable)} records {windowOf(run)}
          {run.lateRecords !== undefined && `, ${count(run.lateRecords)} of them late`}
          {extrasOf(run)}
        </small>
      </div>
      <Facts>
        <Fact name={`Snapshot ${run.snapshot}`}>{run.snapshotAt ? `${age(run.snapshotAt, status.now)} old` : '–'}</Fact>
        <Fact name="Covers">
          <span title={run.members?.join(', ')}>{banksOf(run)}</span>
        </Fact>
        <Fact name={run.without ? 'Made' : 'Committed'}>
          <a href={link('runs', run.run)} title={`Run ${run.run}`}>
            {time(run.endedAt ?? run.deadline)}
          </a>
        </Fact>
        <Fact name="Cut-off">{listable ? score(cutoff) : '–'}</Fact>
        <Fact name="Compared with">
          {previous ? (
            <span title={time(previous.snapshotAt ?? previous.requestedAt)}>Snapshot {previous.snapshot}</span>
          ) : (
            'No earlier list'
          )}
        </Fact>
      </Facts>
    </section>
  );
}
