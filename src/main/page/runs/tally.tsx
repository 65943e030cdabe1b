import type { Run } from '../api/types';
import { capital, count } from '../ui/format';
import { Chip, type Tone } from '../ui/parts';

const TONES: Record<Run['status'], Tone> = {
  running: 'busy',
  committed: 'good',
  passed: 'good',
  scored: 'good',
  incomplete: 'bad',
  failed: 'bad',
  refused: 'warn',
  cancelled: 'plain',
};

export const StatusChip = ({ run }: { run: Run }) => <Chip tone={TONES[run.status]}>{capital(run.status)}</Chip>;

export function banksOf(run: Run) {
  const all = run.members?.length ?? run.banks.length;
  return `${all - (run.waitingFor?.length ?? 0)} of ${all} banks`;
}

/** Whether the coordinators have closed the run's accounts with every bank. Until then, counts are floors. */
const settled = (run: Run) => ['committed', 'passed', 'scored'].includes(run.status);

/** Records are counted as banks answer, so a run that did not finish has no total. */
export const recordsOf = (run: Run) => (settled(run) ? count(run.records) : '–');

export function atLeast(run: Run, n: number, format = count) {
  if (settled(run)) return format(n);
  return n > 0 ? `≥ ${format(n)}` : 'None reported';
}
