// The top of the list: whether it is final, whether it is last night's, and what it covers.

import {chip, facts, h} from './dom.js';
import {age, capital, count, hoursBetween, score, time} from './format.js';

/** A nightly list older than this means that a night is missing. */
const STALE_HOURS = 26;

export function banksOf(run) {
  const all = run.members?.length ?? run.banks.length;
  return `${all - (run.status === 'committed' ? 0 : run.waitingFor?.length ?? 0)} of ${all} banks`;
}

const notice = (kind, title, ...text) => h('p', {class: `notice ${kind}`}, h('strong', {}, title), ' ', text);

/** What the reader must know before she trusts the list. `shown` is null if there is none. */
export function notices(status, shown) {
  const {lastEnded: ended, latestCommitted: latest} = status;
  return [
    ended && ended.status !== 'committed' && notice('bad',
      `${capital(ended.status)}: run ${ended.run} gave no list.`,
      `It ended on ${time(ended.endedAt)}`,
      ended.waitingFor?.length ? ` with ${banksOf(ended)}, waiting for ${ended.waitingFor.join(', ')}. ` : '. ',
      ended.reason, shown && shown.run === latest.run && ' Below is the last committed list.'),
    status.running.filter(run => !run.audit).map(run => notice('busy', `Run ${run.run} is under way.`,
      'Nothing of its list is shown until it is final. ', h('a', {href: `#runs/${run.run}`}, 'Watch it'))),
    !status.linked && notice('warn', 'No link to the consortium.', 'A newer run may exist that this bank has not heard of.'),
    shown && shown.run !== latest.run && notice('warn', `Run ${latest.run} is newer than this list.`,
      h('a', {href: `#list/${latest.run}`}, 'Show it')),
    shown?.snapshotAt && hoursBetween(shown.snapshotAt, status.now) > STALE_HOURS && notice('warn',
      'This is not last night’s data.', `Its snapshot is ${age(shown.snapshotAt, status.now)} old.`),
  ];
}

export function headline(status, review) {
  const {run} = review;
  const newest = run.run === status.latestCommitted.run;
  const title = !newest ? 'Earlier list' : (status.lastEnded ?? run).status === 'committed' ? 'Latest list' : 'Last committed list';
  return [
    h('div', {class: 'title'}, h('h1', {}, title), chip('committed', 'Final'),
      h('span', {class: 'hint'}, `The ${count(Math.min(run.top, run.records))} most isolated of ${count(run.records)} records`)),
    facts(
      ['Snapshot', [String(run.snapshot), run.snapshotAt && h('small', {}, `${age(run.snapshotAt, status.now)} old`)]],
      ['Covers', banksOf(run)],
      ['Committed', [time(run.endedAt), h('small', {}, h('a', {href: `#runs/${run.run}`}, `run ${run.run}`))]],
      ['Cut-off', score(review.cutoff)],
      ['Compared with', review.previous
        ? [`Snapshot ${review.previous.snapshot}`, h('small', {}, time(review.previous.snapshotAt ?? review.previous.requestedAt))]
        : 'No earlier list']),
  ];
}
