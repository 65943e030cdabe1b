import type { Run, Schemas } from '../api/types';

/** A list that the consortium makes every night. Each has a tab, once there are several. */
export interface Question {
  name: string;
  latest?: Run;
  lastEnded?: Run;
  running: Run[];
}

export function questionsOf(status: Schemas['BankStatus']): [Question, ...Question[]] {
  const running = status.running.filter((run) => !run.audit);
  return [{ name: 'All records', latest: status.latestCommitted, lastEnded: status.lastEnded, running }];
}
