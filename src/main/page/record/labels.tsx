import type { Row, VerdictKind } from '../api/types';
import type { Letter } from '../ui/keys';
import { Chip, type Tone } from '../ui/parts';

export const VERDICTS: Record<VerdictKind, { text: string; key: Letter; tone: Tone }> = {
  fraud: { text: 'Fraud', key: 'f', tone: 'bad' },
  benign: { text: 'Benign', key: 'b', tone: 'good' },
  'bad-data': { text: 'Bad data', key: 'x', tone: 'warn' },
};

export const KINDS = Object.keys(VERDICTS) as VerdictKind[];

export const VERDICT_OPTIONS = KINDS.map((kind): [string, string] => [kind, VERDICTS[kind].text]);

export const CHANGES = { new: 'New', still: 'Still here', dropped: 'Dropped' };

export const VerdictChip = ({ kind }: { kind?: VerdictKind }) =>
  kind ? <Chip tone={VERDICTS[kind].tone}>{VERDICTS[kind].text}</Chip> : <Chip tone="plain">Removed</Chip>;

export const ChangeChip = ({ change }: Pick<Row, 'change'>) =>
  change && <Chip tone={change === 'new' ? 'busy' : 'plain'}>{CHANGES[change]}</Chip>;

export const LateChip = () => (
  <span title="It is from before this list’s window, and was loaded or corrected since the list before">
    <Chip tone="warn">Late</Chip>
  </span>
);
