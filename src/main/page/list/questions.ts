import type { Run, Schemas } from '../api/types';
import { link, type Params } from '../shell/place';

/** A list that the consortium makes every night, or that was asked by name. Each has a tab, once there are several. */
export interface Question {
  name: string;
  latest?: Run;
  lastEnded?: Run;
  provisional?: Run;
  running: Run[];
  /** It is not asked every night, and the latest list has later data. */
  overtaken?: boolean;
}

/** The list to open on: a day's, once there is one with records, since the full list hardly changes. */
export const opening = (questions: Question[]) =>
  questions.find(({ latest, overtaken }) => latest?.recordsInWindow && !overtaken)?.name;

export const questionOfRun = (questions: Question[], run?: string) =>
  questions.find(({ latest }) => run && latest?.run === run);

/** Leads to a run's list, under its own tab. */
export const listLink = (
  status: Schemas['BankStatus'],
  { run, question }: Pick<Run, 'run' | 'question'>,
  params?: Params,
) => link('list', run, { question: questionOfRun(questionsOf(status), run)?.name ?? question, ...params });

/** The question of the latest list comes first. Its tab also tells of the runs that ask none of them. */
export function questionsOf(status: Schemas['BankStatus']): [Question, ...Question[]] {
  const running = status.running.filter((run) => !run.audit && run.method !== 'score');
  const main = status.questions.find((each) => !each.until) ?? status.questions[0];
  const others = [...status.questions, ...status.otherQuestions]
    .filter((each) => each !== main)
    .map(({ name, latestCommitted, lastEnded, provisional }) => ({
      name,
      latest: latestCommitted,
      lastEnded,
      provisional,
      running: running.filter((run) => run.question === name),
      overtaken:
        status.otherQuestions.some((each) => each.name === name) &&
        (latestCommitted?.snapshot ?? 0) < (status.latestCommitted?.snapshot ?? 0),
    }));
  return [
    {
      name: main?.name ?? '',
      latest: status.latestCommitted,
      lastEnded: status.lastEnded,
      provisional: main?.provisional,
      running: running.filter((run) => !others.some(({ name }) => name === run.question)),
    },
    ...others,
  ];
}
